"""Processes and sockets: node, workers and the HTTP API."""
