"""Decides when a node may vote and answer, and restarts or replaces its etcd member."""
