"""Named objects outside the cluster, with create-only writes: a directory or an S3-compatible bucket."""

from fedkin.object_store.store import ObjectStore, ObjectStoreError, check_conditional_writes
from fedkin.object_store.urls import normalize_store_url, open_store

__all__ = ["ObjectStore", "ObjectStoreError", "check_conditional_writes", "normalize_store_url", "open_store"]
