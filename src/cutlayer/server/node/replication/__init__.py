"""Runs the commit protocol on real disks, peers and clocks."""
