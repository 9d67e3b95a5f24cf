"""What a node reports about itself: Prometheus metrics and the expiry of certificates."""
