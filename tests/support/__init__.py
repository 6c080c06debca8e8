"""Clusters of real processes, and their faults."""
