"""Throughput, fairness and memory of a cluster with more clients than it can serve."""
