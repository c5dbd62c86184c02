"""Starts, watches and replaces the workers and the cache process."""
