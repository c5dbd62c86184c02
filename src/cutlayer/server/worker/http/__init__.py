"""A worker's HTTPS server."""
