"""Reads and converts what earlier releases stored. pyproject.toml lists the live modules that call it."""
