"""Fault injection into servers, clients and their links."""
