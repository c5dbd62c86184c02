"""Split learning with private heads and one shared, replicated tail."""
