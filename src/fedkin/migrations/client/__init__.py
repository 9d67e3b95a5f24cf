"""Reads the files that earlier releases kept beside the admin file."""

import fedkin.client.admin  # noqa: F401  # It imports this package's modules, so it must load first.
