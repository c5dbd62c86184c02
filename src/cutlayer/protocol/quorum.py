"""The one quorum of commits, key shares and erasures."""


def get_majority(server_count: int) -> int:
    """Return the smallest count above half of `server_count`. Any two such sets share a server."""
    return server_count // 2 + 1
