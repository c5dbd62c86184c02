"""What runs at a clinic."""
