"""A tail whose weights count how often each batch was applied. See docs/benchmarking.md."""
