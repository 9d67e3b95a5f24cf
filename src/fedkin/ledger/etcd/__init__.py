"""The log on etcd, with the gRPC client that it needs."""
