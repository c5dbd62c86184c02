import pytest

from cutlayer.etcd import disk_identity
from cutlayer.etcd.disk_identity import MARKER_NAME, DiskMarker, inspect_disk, write_marker


@pytest.mark.xfail(strict=True, reason="only a peer that remembers the disk can tell")
def test_reverted_volume_is_detected_without_a_peer(tmp_path, monkeypatch):
    """A block-level revert brings back the marker together with its creation time."""
    path = tmp_path / MARKER_NAME
    write_marker(tmp_path, DiskMarker("server 0", "disk", 1, "member"))
    content, identity = path.read_bytes(), disk_identity._get_file_identity(path)
    write_marker(tmp_path, DiskMarker("server 0", "disk", 2, "member"))
    path.write_bytes(content)
    monkeypatch.setattr(disk_identity, "_get_file_identity", lambda _: identity)
    assert inspect_disk(tmp_path, "server 0").fault
