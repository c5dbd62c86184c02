"""Recognizes activations whose first axis is not the channel. The node imports this module."""


def has_features_last(activation_shape: tuple[int, ...]) -> bool:
    """Return whether the shape resembles (tokens, features) or (side, side, features)."""
    match activation_shape:
        case (height, width, feature_count):
            return height == width < feature_count
        case _:
            return len(activation_shape) == 2
