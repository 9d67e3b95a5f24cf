"""Requests to a cluster over HTTP/1.1, with retries, failover and hedging."""
