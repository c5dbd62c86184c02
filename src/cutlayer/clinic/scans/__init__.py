"""From a clinic's image files and label file to a dataset. Nothing here uses the network."""
