# Resizing a cluster

Measurements follow.
