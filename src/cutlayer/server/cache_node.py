"""The node's side of the replay cache."""

from cutlayer.server.node import Node


class NodeCache:
    def __init__(self, node: Node) -> None:
        self._node = node

    async def run(self) -> None:
        """Run until cancelled."""
