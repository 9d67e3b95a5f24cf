"""Polling and ports, for tests that start processes of their own."""

from fedkin.cluster.local.node_process import LOOPBACK_HOST, reserve_port, wait_until

__all__ = ["LOOPBACK_HOST", "reserve_port", "wait_until"]
