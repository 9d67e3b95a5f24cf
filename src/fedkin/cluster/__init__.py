"""Node configuration, peer transport, membership and etcd supervision."""
