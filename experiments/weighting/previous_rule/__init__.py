"""The default rule of release 0.1.0, copied from commit 0bfaa27 so that it stays runnable for comparison.

journal/weighting-rule.md explains it, and journal/one-objective.md why it was replaced.
"""
