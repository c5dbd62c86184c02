"""Writes the directories of a new or a recovered cluster."""
