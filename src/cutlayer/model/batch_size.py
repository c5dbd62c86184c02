"""The batch size for which the learning rates, gradient limits and gains are defined."""

REFERENCE_BATCH_SIZE = 32
