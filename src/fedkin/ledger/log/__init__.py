"""The shared log below the ledger: its interface, batched appends, read barriers and the one-node log."""
