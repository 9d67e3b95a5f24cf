"""Migrates the receipts and lineages that releases up to 0.4.0 stored in `ledger.sqlite`.

At the start, that file becomes a read-only source of the history. It is converted in the background.
"""
