"""The operator's library and dashboard."""
