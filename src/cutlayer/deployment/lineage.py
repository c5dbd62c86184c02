"""The partial order of versions across recoveries."""

from collections.abc import Iterator, Mapping

import msgspec


class Lineage(msgspec.Struct, frozen=True):
    """`parents` has, by recovery number, the versions of that recovery's backup and evidence.

    Each recovery starts a branch, and the original servers' branch is 0. Servers can run again
    after a recovery, so the version numbers of two branches do not order their changes.
    The set of versions is empty if no admin directory recorded them.
    """

    parents: Mapping[int, frozenset[int]]

    def get_branch(self, version: int) -> int:
        return max((number for number in self.parents if number <= version), default=0)

    def is_ancestor(self, version: int, descendant: int) -> bool:
        """Return whether `version` is known to be strictly earlier than `descendant`."""
        return self.get_branch(version) in self._walk_branches(version, descendant)

    def is_outranked(self, version: int, descendant: int) -> bool:
        """Like `is_ancestor`, but a recovery without parents follows all lower versions."""
        return any(
            branch == self.get_branch(version) or not self.parents[branch]
            for branch in self._walk_branches(version, descendant)
        )

    def _walk_branches(self, min_version: int, descendant: int) -> Iterator[int]:
        """Yield the branches of `descendant` and of its ancestors from `min_version` on."""
        candidates = {descendant} - {min_version}
        while branches := {self.get_branch(each) for each in candidates if each >= min_version}:
            yield from branches
            candidates = {parent for each in branches for parent in self.parents.get(each, ())}
