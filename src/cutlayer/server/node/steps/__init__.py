"""The node's part in a step: admission, contribution, routing and receipts."""
