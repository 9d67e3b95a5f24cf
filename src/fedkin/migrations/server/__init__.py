"""Reads the uploads of releases 0.1.0 and 0.2.0, and marks the models of 0.3.0 with erased inputs."""
