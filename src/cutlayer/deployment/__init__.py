"""The directories, certificates and keys of a cluster."""
