"""Makes a tail faster on a CPU: compiled loops, and layers that compute in bfloat16."""
