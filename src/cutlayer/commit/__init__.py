"""Ledger and commit state machines, the version store and the commit logs."""
