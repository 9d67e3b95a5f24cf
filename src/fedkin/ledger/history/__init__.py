"""The history of receipts and lineages: a journal of recent rows, and sealed pieces for each federation.

The history is the union of the rows of those sources, which may overlap. See journal/history-store.md.
"""
