"""Adapters that run the workload against other systems."""
