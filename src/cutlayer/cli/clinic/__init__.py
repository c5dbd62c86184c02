"""A clinic's commands."""
