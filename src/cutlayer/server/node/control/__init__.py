"""The node's answers to requests that are not batches."""
