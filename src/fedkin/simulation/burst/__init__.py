"""A load generator that measures a cluster and checks its answers."""
