"""Fault injection under load, with a recorded history that is checked against each promise.

`python -m fedkin.testing.faults --help` lists the commands. docs/promises.md describes the method.
"""
