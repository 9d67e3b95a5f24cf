"""Versions that copy an existing one: rollbacks and first models."""
