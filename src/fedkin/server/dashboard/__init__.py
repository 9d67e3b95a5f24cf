"""The data behind the dashboard: cluster activity, the fleet map and model signals."""
