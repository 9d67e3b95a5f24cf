"""The rules that only the log entries of releases up to 0.4.0 need."""
