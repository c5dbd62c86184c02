"""The process that runs the replay cache, so that the node never holds a key or a share."""
