"""The coordinator's claims: which node may train each client's next steps.

Claims only keep a duplicate from voiding other clients' work. The ledger check at the merge is
what keeps a batch from being applied twice.
"""

from collections.abc import Callable, Container
from typing import NamedTuple

from cutlayer.commit.actions import Context
from cutlayer.commit.messages import ClaimGrant, ClaimRecall


class Holder(NamedTuple):
    node: int
    incarnation: int


class ClaimTable:
    """`get_number` returns the first version in which a client's ledger entry is final."""

    def __init__(self, context: Context, epoch: int, get_number: Callable[[str], int]) -> None:
        self._context = context
        self._epoch = epoch
        self._get_number = get_number
        self._holders: dict[str, Holder] = {}
        self._recalls: dict[str, tuple[Holder, float]] = {}

    def is_allowed(self, client: str, contributor: Holder) -> bool:
        return self._holders.get(client, contributor) == contributor

    def request(self, client: str, requester: Holder, live_nodes: Container[int]) -> None:
        """Grant the claim, or recall it. It is taken from a holder that is dead or too slow."""
        holder = self._holders.get(client, requester)
        if holder.node != requester.node:
            self._context.send(ClaimRecall(self._epoch, holder.incarnation, client), holder.node)
            _, recalled_at = self._recalls.get(client, (requester, self._context.now))
            self._recalls[client] = (requester, recalled_at)
            is_overdue = self._context.now - recalled_at > self._context.timeouts.recall
            if holder.node in live_nodes and not is_overdue:
                return
        self._grant_claim(client, requester)

    def release(self, client: str, holder: Holder) -> None:
        if self._holders.get(client) == holder:
            del self._holders[client]
            if client in self._recalls:
                self._grant_claim(client, self._recalls[client][0])

    def release_node(self, node: int) -> None:
        for client, holder in list(self._holders.items()):
            if holder.node == node:
                self.release(client, holder)

    def _grant_claim(self, client: str, holder: Holder) -> None:
        self._holders[client] = holder
        self._recalls.pop(client, None)
        grant = ClaimGrant(self._epoch, holder.incarnation, client, self._get_number(client))
        self._context.send(grant, holder.node)
