"""The state machine's rules, and the checks and expiry decisions on its state. None performs I/O."""
