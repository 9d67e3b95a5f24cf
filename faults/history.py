"""The events of a fault test and their file format: JSON lines, with a `Header` in the first line.

Times are Unix times. All requests of one client come from one machine, so the checker compares the
times of one client exactly, and those of different clients with `CLOCK_UNCERTAINTY_S` of slack.
"""

import statistics
from collections.abc import Iterable
from pathlib import Path
from typing import Literal, Self, TypeAlias, TypeVar

import msgspec

from fedkin.protocol.errors import ConfigurationError
from fedkin.protocol.messages import ClientStatus, FragmentReport, ModelInfo, Receipt

CLOCK_UNCERTAINTY_S = 0.25
NOT_SENT = "not_sent"
"""The `error` of a request for which no connection was established."""
NO_RESPONSE = "no_response"
"""The `error` of a request that may have been sent and got no complete response."""

OperationKind = Literal[
    "upload",
    "sync",
    "get_model",
    "get_status",
    "get_lineage",
    "get_upload",
    "get_initial_model",
    "get_shapes",
]


class Fingerprint(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A summary of a payload. `projection` is linear, so a blend can be checked without the payloads."""

    digest: str
    projection: float
    norm: float
    step_norm: float = 0.0
    """The norm of the quantization steps of all values, or 0 if the payload is not encoded."""
    earlier_projections: tuple[float, ...] = ()
    """Of the values that each earlier shape has. Initial values are 0, so later shapes have `projection`."""

    @property
    def shape_index(self) -> int:
        return len(self.earlier_projections)

    def get_projection(self, shape_index: int) -> float:
        return self.earlier_projections[shape_index] if shape_index < self.shape_index else self.projection


class Header(msgspec.Struct, frozen=True, tag=True, kw_only=True):
    format_version: Literal[1] = 1
    federation: str
    node_count: int
    initial_digest: str
    upload_retention_s: float
    history_retention_s: float
    exact_neighbor_count: int | None = None
    """The number of neighbors in every model, if the weighting rule and the workload determine it."""
    later_initial_digests: tuple[str, ...] = ()
    """Of the shapes that extensions add."""


class Operation(msgspec.Struct, tag=True, kw_only=True, omit_defaults=True, gc=False):
    """One HTTP request and its response."""

    kind: OperationKind
    client_id: str
    node_index: int
    start_s: float
    end_s: float
    sequence: int | None = None
    version: int | None = None
    """The `min_version` of a model read, or the version of a lineage read."""
    sent: Fingerprint | None = None
    extra_fields: tuple[str, ...] = ()
    """The headers, query parameters and metadata that the client library sent and the API does not need."""
    error: str | None = None
    """The error code of the response, `NOT_SENT`, `NO_RESPONSE`, or None on success."""
    message: str = ""
    receipt: Receipt | None = None
    model: ModelInfo | None = None
    is_stale: bool = False
    received: Fingerprint | None = None
    reference_digest: str | None = None
    """The digest of the reference blend of an encoded model's lineage, if the recorder had all inputs."""
    status: ClientStatus | None = None
    is_final: bool = False
    """Whether the request was sent after the traffic and the faults had ended."""
    is_abandoned: bool = False
    """Whether the sender stopped waiting for the response before the default timeout."""
    has_old_token: bool = False
    """Whether the request was sent after a `CredentialChange` had ended its token."""
    is_proxied: bool = False
    """Whether the request came from the client library, which may not have received the response."""
    has_difference_request: bool = False
    has_difference_response: bool = False

    def __str__(self) -> str:
        return (
            f"{self.kind} of {self.client_id} (sequence {self.sequence}, node {self.node_index}, "
            f"{self.start_s:.3f} to {self.end_s:.3f})"
        )


class Completion(msgspec.Struct, frozen=True, tag=True, kw_only=True, gc=False):
    """One sync as the application sees it, with all of its retries."""

    client_id: str
    source: Literal["http", "library"]
    start_s: float
    end_s: float
    version: int | None = None
    error: str | None = None


class LibraryCall(msgspec.Struct, frozen=True, tag=True, kw_only=True, gc=False):
    """A call of the library with its default timeout: each `get_model`, and any other that raised."""

    client_id: str
    start_s: float
    end_s: float
    version: int | None = None
    error: str | None = None
    is_retryable: bool = True
    is_admin: bool = False


class CredentialChange(msgspec.Struct, frozen=True, tag=True, kw_only=True):
    """The end of a client's first token. `end_s` is the time at which the admin's call returned."""

    kind: Literal["revoke", "rotate", "erase"]
    client_id: str
    start_s: float
    end_s: float


class FaultEvent(msgspec.Struct, frozen=True, tag=True, kw_only=True):
    """A set of simultaneous faults, all of which are in force from `injected_s` to `healing_s`."""

    names: list[str]
    node_indexes: list[int]
    """The failed nodes. A skewed clock is no failure."""
    has_quorum: bool
    start_s: float
    injected_s: float
    healing_s: float
    recovered_s: float
    ready_times_s: list[float] = []
    """By node, the time after `healing_s` from which it was ready. If empty, each is `recovered_s`."""
    free_space_intervals_s: list[list[tuple[float, float]]] = []
    """By node, when its filled disk may have had more free space than the reserve, after deletions."""

    def has_majority_with_space(self, start_s: float, end_s: float) -> bool:
        node_count = sum(
            any(first_s < end_s and start_s < last_s for first_s, last_s in intervals_s)
            for intervals_s in self.free_space_intervals_s
        )
        return node_count > len(self.free_space_intervals_s) // 2

    def get_ready_s(self, node_index: int) -> float:
        return self.ready_times_s[node_index] if self.ready_times_s else self.recovered_s

    def get_majority_ready_s(self) -> float:
        return statistics.median_high(self.ready_times_s or [self.recovered_s])


class DurabilityEvent(msgspec.Struct, frozen=True, tag=True, kw_only=True):
    """The result of reading every fragment of every retained upload."""

    time_s: float
    upload_count: int
    failures: list[FragmentReport]


class Incident(msgspec.Struct, frozen=True, tag=True, kw_only=True):
    """A failure that no response shows: a node exited by itself, or the cluster did not recover."""

    time_s: float
    message: str


class ResourceSample(msgspec.Struct, frozen=True, tag=True, kw_only=True):
    time_s: float
    node_index: int
    sizes_bytes: dict[str, int]


Event: TypeAlias = (
    Operation
    | Completion
    | LibraryCall
    | CredentialChange
    | FaultEvent
    | DurabilityEvent
    | Incident
    | ResourceSample
)
EventT = TypeVar("EventT", bound=Event)


class History(msgspec.Struct, frozen=True):
    header: Header
    events: list[Event]

    def select_events(self, event_type: type[EventT]) -> list[EventT]:
        return [event for event in self.events if isinstance(event, event_type)]


class HistoryWriter:
    """Appends events to a file. Each event is one unbuffered write, so a killed writer loses none."""

    def __init__(self, path: Path, header: Header) -> None:
        self.header = header
        self._file = path.open("xb", buffering=0)
        self.write_event(header)

    def write_event(self, event: Event | Header) -> None:
        self._file.write(msgspec.json.encode(event) + b"\n")

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self._file.close()


def load_history(paths: Iterable[Path]) -> History:
    """Merge the files that one or several machines recorded for one federation."""
    decoder: msgspec.json.Decoder[Event] = msgspec.json.Decoder(Event)
    headers = set()
    events = []
    for path in paths:
        try:
            with path.open("rb") as file:
                headers.add(msgspec.json.decode(file.readline(), type=Header))
                events += [decoder.decode(line) for line in file]
        except (OSError, msgspec.DecodeError) as error:
            raise ConfigurationError(f"cannot load the history {path}: {error}") from error
    if len(headers) != 1:
        raise ConfigurationError(f"the histories have {len(headers)} distinct headers, expected 1: {headers}")
    return History(headers.pop(), events)
