"""The replicated log, its records and the state machine that applies them."""
