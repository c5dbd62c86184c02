"""Cache quotas, sampling, block store and key shares."""
