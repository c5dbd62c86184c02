"""`cutlayer dashboard`: a read-only page and Prometheus metrics on the loopback interface."""
