"""Schedules a worker's computations on its replica."""
