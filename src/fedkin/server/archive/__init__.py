"""Keeps each federation's credentials, settings and phase in an archive outside the cluster."""
