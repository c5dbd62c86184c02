"""The compact wire formats. docs/wire-formats.md specifies them."""
