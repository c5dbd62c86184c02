"""The reference model and synthetic images."""
