"""Changes the set of nodes while the cluster serves: the decisions, each node's work, and the admin calls."""
