"""Large tails on a local cluster. See docs/large-tails.md."""
