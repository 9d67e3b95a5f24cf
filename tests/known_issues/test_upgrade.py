"""Damage from earlier releases that an upgrade does not repair. journal/bugs/ has the details."""
