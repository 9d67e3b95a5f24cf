"""Fault injection under load, with a recorded history that is checked against each promise.

`python -m faults --help` lists the commands. Run it from the repository root, since the wheel omits it.
docs/promises.md describes the method.
"""
