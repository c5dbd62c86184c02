"""The worker process: it serves clients and computes their steps."""
