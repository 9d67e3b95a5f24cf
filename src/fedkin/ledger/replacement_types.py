"""The parts of the records and of the state for rollbacks, first models and partitions."""

from typing import Literal

import msgspec

from fedkin.protocol.transfer import MAX_COUNTER, Counter

FENCED_VERSION = MAX_COUNTER + 2
"""The `min_base_version` of a client that waits for the version of a rollback. No version reaches it."""


class RollbackPoint(msgspec.Struct, frozen=True, array_like=True):
    round_id: Counter
    """The last round that is kept."""
    upload_id: Counter
    """The last upload up to that round, or 0."""
    upload_round_id: Counter
    time_ms: Counter
    """`MAX_COUNTER` if the point was given as a round."""


class RollbackJob(msgspec.Struct, array_like=True):
    generation: int
    request_id: str
    point: RollbackPoint
    start_round_id: int
    started_at_s: float
    """In ledger time."""
    client_count: int
    pending_count: int
    inexact_count: int = 0


class ModelOrigin(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The fields of a `Replacement` that its sender determines."""

    kind: Literal["rollback", "like"]
    source_client_index: Counter
    source_version: Counter
    is_exact: bool


class CopiedModel(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A client's next version, with the inputs of an existing one. Without inputs it is the initial model."""

    client_index: Counter
    expected_version: Counter
    origin: ModelOrigin | None
    """None if it only drops erased inputs from the current version."""
    digest: str
    inputs: list[tuple[Counter, Counter, Counter]]
    """The upload id, client index and sequence of each."""
    weights: list[float]
    own_upload: bytes = b""
    """If the first input is the client's own, its row of `UPLOAD_ROW_DTYPE`."""
    profile: bytes = b""
    """Of `own_upload`. It is empty if the client's current one stays."""


class PartitionChange(msgspec.Struct, frozen=True, array_like=True, gc=False):
    client_id: str
    expected_time_ms: Counter
    partition: str
    logged_time_ms: Counter = 0
    """Set if a restore repeats the change, which then keeps its time."""
