"""Connections between nodes: sockets, TLS, channels for bulk data, and calls."""
