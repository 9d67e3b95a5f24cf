"""Real clusters on one machine, for tests, demos and benchmarks."""

from fedkin.testing.local_cluster import LocalCluster

__all__ = ["LocalCluster"]
