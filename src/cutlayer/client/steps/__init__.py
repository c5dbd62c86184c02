"""A client's steps, from their encoding to their acknowledgement."""
