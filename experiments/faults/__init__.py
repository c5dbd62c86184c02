"""Measurements under faults. See docs/guarantees.md."""
