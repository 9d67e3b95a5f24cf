"""JSON messages of rollbacks, first models and partitions."""

from typing import Annotated, TypeAlias

from msgspec import Meta, Struct

from fedkin.protocol.admin import MAX_CREDENTIAL_COUNT
from fedkin.protocol.transfer import Counter, UnixTime

MAX_LISTED_CLIENT_COUNT = 100_000

ClientId: TypeAlias = Annotated[str, Meta(max_length=64)]


class RollbackTarget(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """Exactly one of `round_id` and `time_s` is set. That round and that time are kept."""

    round_id: Counter | None = None
    time_s: UnixTime | None = None
    client_ids: Annotated[list[ClientId], Meta(min_length=1, max_length=MAX_LISTED_CLIENT_COUNT)] | None = (
        None
    )
    """None selects all clients."""


class RollbackRequest(Struct, frozen=True, forbid_unknown_fields=True):
    target: RollbackTarget
    history_id: Annotated[str, Meta(min_length=1, max_length=256)]
    expected_generation: Counter
    """Both are those of the `RollbackStatus` that the sender has read."""
    request_id: Annotated[str, Meta(min_length=1, max_length=64)]
    """Random. It identifies a repetition of the request."""
    allows_expired: bool = False
    """Whether expired inputs are left out. Otherwise they refuse the request."""


class RollbackPlan(Struct, frozen=True):
    """What a rollback would change."""

    round_id: int
    """The last round that it keeps."""
    client_count: int
    """The clients that get a new version."""
    unchanged_count: int
    """The clients that keep their version, which is already a rollback to that point."""
    inexact_ids: list[str]
    """The clients whose model lacks an erased, revoked or repartitioned input, or was not built yet."""
    expired_ids: list[str]
    """The clients whose model has an expired input or lineage."""


class RollbackStatus(Struct, frozen=True):
    """The last rollback that this cluster has started for the federation."""

    history_id: str
    generation: int = 0
    """The number of rollbacks."""
    round_id: int = 0
    """The last round that it keeps."""
    client_count: int = 0
    pending_count: int = 0
    """The clients that have no new version yet. The rollback is finished once it is 0."""
    inexact_count: int = 0
    """The clients whose new version lacks an input."""


class FirstModelRequest(Struct, frozen=True, forbid_unknown_fields=True):
    like: ClientId
    """The client whose current model is copied."""
    expected_version: Counter | None = None
    """Of the client that gets the model."""


class PartitionUpdate(Struct, frozen=True, forbid_unknown_fields=True):
    partition: ClientId
    """Empty for the default partition."""
    expected_times_ms: Annotated[dict[ClientId, Counter], Meta(min_length=1, max_length=MAX_CREDENTIAL_COUNT)]
    """The clients, each with its `partition_time_ms` as the sender has read it."""
