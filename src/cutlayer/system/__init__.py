"""Files, processes, logs and memory. Nothing here is specific to split learning."""
