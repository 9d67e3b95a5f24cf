"""The default rule of release 0.1.0, for comparison. journal/weighting-rule.md explains it."""
