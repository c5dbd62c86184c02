"""What a clinic runs on top of the client library: scans, training and prediction."""
