"""The node process: it commits versions and supervises the other processes of a server."""
