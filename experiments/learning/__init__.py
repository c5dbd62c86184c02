"""Accuracy experiments with real heads on a local cluster. See docs/learning.md."""
