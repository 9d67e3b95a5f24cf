"""The demand forecaster and the store agent. Needs the extra `forecast`."""
