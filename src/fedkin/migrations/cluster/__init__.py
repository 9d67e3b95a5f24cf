"""Delays a node's conversion until no node of an earlier release runs."""
