"""`fedkin demo`: a synthetic fleet on a local cluster, compared with three baselines."""
