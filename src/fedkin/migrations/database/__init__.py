"""Migrates the `ledger.sqlite` of releases up to 0.4.0.

At the start, that file becomes a read-only source of the history. It is converted in the background.
"""

import fedkin.ledger.database  # noqa: F401  # It imports this package's modules, so it must load first.
