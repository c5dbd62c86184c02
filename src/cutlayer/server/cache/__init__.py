"""The cache process: it stores and replicates the replay cache and its keys."""
