import pytest

from cutlayer import ConfigurationError
from cutlayer.server.etcd_process import find_etcd_command


@pytest.fixture
def install_etcd(tmp_path, monkeypatch):
    monkeypatch.setenv("PATH", str(tmp_path))

    def write_script(version):
        (tmp_path / "etcd").write_text(f"#!/bin/sh\necho 'etcd Version: {version}'\n")
        (tmp_path / "etcd").chmod(0o755)

    return write_script


@pytest.mark.parametrize(
    ("version", "is_experimental"),
    [("3.4.23", True), ("3.5.30", True), ("3.6.0-rc.1", False), ("3.10.1", False)],
)
def test_flag_follows_the_version(install_etcd, version, is_experimental):
    install_etcd(version)
    assert find_etcd_command()[1].startswith("--experimental-") == is_experimental


@pytest.mark.parametrize("version", ["3.3.25", "3.4.16", "3.5.5", "unknown"])
def test_unsafe_version_is_refused(install_etcd, version):
    install_etcd(version)
    with pytest.raises(ConfigurationError, match=f"has version {version}; install"):
        find_etcd_command()


def test_missing_program_is_reported(install_etcd):
    with pytest.raises(ConfigurationError, match="there is none"):
        find_etcd_command()
