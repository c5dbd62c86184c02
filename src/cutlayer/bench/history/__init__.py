"""A benchmark's recorded events, their checker and their summary."""
