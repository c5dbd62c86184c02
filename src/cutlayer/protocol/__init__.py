"""Messages, tensor codecs, certificates, the task file and errors."""
