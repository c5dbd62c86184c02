"""The partial order of versions across recoveries."""

from collections.abc import Mapping

import msgspec


class Lineage(msgspec.Struct, frozen=True):
    """`parents` has, by recovery number, the versions of that recovery's backup and evidence.

    Each recovery starts a branch, and the original servers' branch is 0. Servers can run again
    after a recovery, so the version numbers of two branches do not order their changes.
    """

    parents: Mapping[int, frozenset[int]]

    def get_branch(self, version: int) -> int:
        return max((number for number in self.parents if number <= version), default=0)

    def is_ancestor(self, version: int, descendant: int) -> bool:
        """Return whether `version` is known to be strictly earlier than `descendant`."""
        branch, candidates = self.get_branch(version), {descendant} - {version}
        while candidates := {each for each in candidates if each >= version}:
            branches = set(map(self.get_branch, candidates))
            if branch in branches:
                return True
            candidates = {parent for each in branches for parent in self.parents[each]}
        return False
