"""Turns a pretrained model into a task. Only `cutlayer split` imports this package."""
