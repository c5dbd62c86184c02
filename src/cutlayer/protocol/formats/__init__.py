"""One codec for each encoding of activations and gradients. See docs/wire-formats.md."""
