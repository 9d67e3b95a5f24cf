"""The state machine's rule for each type of record. Every rule is deterministic and does no I/O."""
