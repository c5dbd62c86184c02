"""The benchmark and demo commands."""
