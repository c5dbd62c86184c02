"""A server's files: versions, backups, the task's code and the embedded commit log."""
