"""Keeps the event loop responsive: bounded pauses of the cycle collector, and kernels on threads."""
