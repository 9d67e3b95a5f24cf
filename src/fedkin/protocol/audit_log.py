"""The entries of the audit log, and the JSON messages of its route."""

from typing import Annotated, Literal, TypeAlias

from msgspec import Meta, Struct, json

EntryKind: TypeAlias = Literal["change", "download", "refusal"]
IDS_PER_MILLISECOND = 4096
UNKNOWN_OUTCOME = "unknown"
REPETITION_WINDOW_S = 60.0
REFUSAL_WINDOW_S = 3600.0


class AuditEntry(Struct, frozen=True, kw_only=True, gc=False):
    """One request, or `request_count` equal ones."""

    entry_id: Annotated[int, Meta(ge=0, le=2**62)]
    """It is at least `IDS_PER_MILLISECOND` for each millisecond of `time_s`, and above all earlier ids."""
    time_s: float
    """Unix time of the first request, on the node that received it."""
    kind: EntryKind
    actor: str | None
    """The name of the token. None for the refusals of unknown tokens."""
    token_id: str | None = None
    """Of a named token."""
    address: str
    """The peer of the connection, which may be a load balancer. For refusals, that of the last request."""
    forwarded_for: str | None = None
    """The header `X-Forwarded-For`, which the node cannot verify."""
    node_index: int
    operation: str
    """The route's `operationId`."""
    federation: str | None = None
    origin_id: str = ""
    """Distinguishes `federation` from an unrelated one of the same name. Empty if it did not exist."""
    client_ids: list[str] = []
    details: str = ""
    """The request's other parameters and its JSON body, without token hashes."""
    outcome: str = UNKNOWN_OUTCOME
    """`ok`, an error code, or `unknown` if the request is running or its node has failed meanwhile."""
    request_count: int = 1

    @property
    def max_time_s(self) -> float:
        """The latest time that one of its requests can have."""
        window_s = REFUSAL_WINDOW_S if self.kind == "refusal" else REPETITION_WINDOW_S
        return self.time_s + window_s * (self.request_count > 1)

    def has_detail(self, name: str, value: object) -> bool:
        """Whether the request had this field. `details` can be truncated, and so is not decoded."""
        return json.encode({name: value}).decode()[1:-1] in self.details


class AuditPage(Struct, frozen=True):
    entries: list[AuditEntry]
    next_after_id: int | None
    """The `after_id` of the next page, or None after the last one. An earlier page can be empty."""
