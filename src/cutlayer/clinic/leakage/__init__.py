"""What a head's activations reveal of the images, measured at the clinic. See docs/leakage.md."""
