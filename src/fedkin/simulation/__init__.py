"""Synthetic fleets, load generation and offline evaluation."""
