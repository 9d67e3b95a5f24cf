"""Offline comparison of the server's weighting rule with baselines and an oracle."""
