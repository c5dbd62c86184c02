"""The messages, sockets and memory that a server's processes share."""
