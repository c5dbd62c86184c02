"""Replica steps, merge rules and losses. No I/O."""
