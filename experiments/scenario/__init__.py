"""The whole network in one scripted scenario. See docs/scale.md."""
