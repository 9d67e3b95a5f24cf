"""What clients and administrators can ask of a node, independent of HTTP."""
