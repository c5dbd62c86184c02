"""HTTPS requests from clients and admins, with timeouts and failover."""
