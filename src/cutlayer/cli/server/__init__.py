"""Commands that run on a server's machine."""
