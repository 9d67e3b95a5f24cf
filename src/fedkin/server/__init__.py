"""A server node: the sync service, its background tasks and the HTTP interface."""
