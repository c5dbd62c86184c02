"""The replicated commit log, and the supervision of this server's etcd member."""
