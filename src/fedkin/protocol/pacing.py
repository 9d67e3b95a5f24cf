"""How an overloaded node recognizes a federation before the TLS handshake, and assigns a retry time."""

import hashlib
import struct

FEDERATION_PROTOCOL_PREFIX = "fedkin-federation-"
"""With a federation's tag in hexadecimal, an ALPN name that is never selected."""
TAG_DIGIT_COUNT = 12
RETRY_DELAY_HEADER = "fedkin-retry-after-ms"
RETRY_DELAY_TRAILER = struct.Struct("<I")
"""The same value, after the alert that declines the handshake of a client that has named a federation."""
MIN_RETRY_DELAY_S = 0.1
MAX_RETRY_DELAY_S = 600.0
MAX_DECLINE_DELAY_S = 60.0
"""A trailer is not authenticated, so a client waits no longer for one, and a node reserves no later time."""


def compute_federation_tag(federation: str) -> int:
    return int(hashlib.sha256(federation.encode()).hexdigest()[:TAG_DIGIT_COUNT], 16)


def format_federation_protocol(federation: str) -> str:
    return f"{FEDERATION_PROTOCOL_PREFIX}{compute_federation_tag(federation):0{TAG_DIGIT_COUNT}x}"
