"""A cluster of real server processes on this machine."""
