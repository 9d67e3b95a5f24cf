"""What each federation uses of a cluster."""

from msgspec import Struct

USAGE_WINDOW_S = 300.0


class FederationUsage(Struct, frozen=True):
    """The request figures cover the last one to two `USAGE_WINDOW_S` of the nodes that answered."""

    name: str
    share: float
    storage_bytes: int | None
    """The size of the retained uploads, each counted once. None for a few seconds after a node's start."""
    max_storage_bytes: int | None
    storage_refusal: str | None
    """Why the federation's uploads are refused now, if that is for its storage."""
    upload_count: int
    refusal_count: int
    """Requests and handshakes that were refused for overload, a rate limit or storage."""
    p50_latency_s: float | None
    p99_latency_s: float | None
    """From an upload's last byte to its response, rounded up to a histogram bucket."""
    latest_bytes: int = 0
    """The size of the clients' latest uploads, of which each node caches its slice."""
