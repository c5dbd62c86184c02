"""A simulated VersionStore. Each file appears atomically, and is durable after a directory sync."""

from dataclasses import dataclass, field

from cutlayer.commit.actions import WriteDelta
from cutlayer.state.version import Version


@dataclass
class Files:
    snapshot: Version | None = None
    deltas: dict = field(default_factory=dict)

    def copy(self):
        return Files(self.snapshot, dict(self.deltas))

    def holds(self, version):
        """Return whether these files alone are enough to rebuild `version`."""
        base_digest = self.snapshot.digest if self.snapshot else b"first"
        digest = version.digest
        while digest != base_digest and digest in self.deltas:
            digest = self.deltas[digest].delta.parent
        return digest == base_digest


class Disk:
    def __init__(self):
        self.replace_files(Files())

    def replace_files(self, files):
        self.visible, self.durable = files.copy(), files.copy()

    def lose_power(self):
        self.visible = self.durable.copy()

    def write(self, write, *, is_synced=True):
        """With `is_synced` false, the process dies between the rename and the directory sync."""
        if isinstance(write, WriteDelta):
            self.visible.deltas[write.candidate.digest] = write.candidate
        else:
            self.visible.snapshot = write.version
        if is_synced:
            if not isinstance(write, WriteDelta):
                self.visible.deltas = {
                    digest: candidate
                    for digest, candidate in self.visible.deltas.items()
                    if digest in write.kept_digests
                }
            self.durable = self.visible.copy()
