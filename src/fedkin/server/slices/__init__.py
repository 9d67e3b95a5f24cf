"""Every node's side of a sync: caching, loading and blending its slices."""
