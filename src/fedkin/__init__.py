"""Asynchronous personalized federated learning."""
