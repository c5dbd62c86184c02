"""AVX-512 kernels for small convolutions and linear layers (journal/tail-compute.md)."""
