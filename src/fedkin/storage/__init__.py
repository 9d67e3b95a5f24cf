"""Erasure coding and the durable storage of fragments."""
