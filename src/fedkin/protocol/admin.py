"""JSON messages of the admin routes."""

from typing import TYPE_CHECKING, Annotated

from msgspec import Meta, Struct
from msgspec.structs import replace

from fedkin.protocol.transfer import Counter, Omission

MAX_CREDENTIAL_COUNT = 2000
MAX_CLIENT_PAGE_SIZE = 2000

TokenHash = Annotated[str, Meta(pattern="^[0-9a-f]{64}$", max_length=64)]


class CredentialsUpdate(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """Maps each client_id to the hexadecimal SHA-256 of its token."""

    token_hashes: Annotated[dict[str, TokenHash], Meta(min_length=1, max_length=MAX_CREDENTIAL_COUNT)]
    replace: bool = False
    expected_generations: Annotated[dict[str, Counter], Meta(max_length=MAX_CREDENTIAL_COUNT)] = {}
    """For `replace`: each client's `credential_generation` as the sender read it, or 0 for a new client."""
    partition: Annotated[str, Meta(max_length=64)] = ""
    """Of the new clients."""


class CredentialState(Struct, frozen=True, array_like=True):
    """A client's credential and its partition, with the times of their last changes and its last erasure."""

    time_ms: Counter
    generation: int
    """Orders the changes before release 0.3.0, whose time is 0."""
    token_hash: str | None
    erased_time_ms: Counter
    partition: str = ""
    partition_time_ms: Counter = 0
    erasure_floor_version: Counter | None = None
    """Training from an earlier version precedes the last erasure. None if that is unknown."""

    def merge(self, other: "CredentialState") -> "CredentialState":
        """Return the later credential, with the later erasure and the later partition."""
        later = max(self, other, key=lambda state: (state.time_ms, state.generation))
        assigned = max(self, other, key=lambda state: state.partition_time_ms)
        erased = max(self, other, key=lambda each: (each.erased_time_ms, each.erasure_floor_version or 0))
        return replace(
            later,
            erased_time_ms=erased.erased_time_ms,
            erasure_floor_version=erased.erasure_floor_version,
            partition=assigned.partition,
            partition_time_ms=assigned.partition_time_ms,
        )

    def add_logged_state(self, logged: "CredentialState", is_overriding: bool) -> "CredentialState":
        """Return the state after a restore. One that `is_overriding` follows `logged`, whatever its time."""
        if is_overriding and logged.token_hash != self.token_hash:
            return replace(self, time_ms=max(self.time_ms, logged.time_ms + 1)).merge(logged)
        return logged.merge(self)


class LoggedChanges(Struct, frozen=True, forbid_unknown_fields=True):
    states: Annotated[dict[str, CredentialState], Meta(max_length=MAX_CREDENTIAL_COUNT)]
    """By client_id."""


class CredentialFields:
    """The part that the ledger's clients and `ClientSummary` share."""

    __slots__ = ()
    if TYPE_CHECKING:
        credential_time_ms: int
        credential_generation: int
        token_hash: str | None
        erased_time_ms: int
        partition: str
        partition_time_ms: int
        erasure_floor_version: int | None

    def get_credential(self) -> CredentialState:
        return CredentialState(
            self.credential_time_ms,
            self.credential_generation,
            self.token_hash,
            self.erased_time_ms,
            self.partition,
            self.partition_time_ms,
            self.erasure_floor_version,
        )


class ClientSummary(Struct, CredentialFields, frozen=True):
    client_id: str
    token_hash: str | None
    """None if the client is revoked."""
    sequence: int
    """Sequence of the latest upload, or 0."""
    version: int
    last_upload_time_s: float | None
    """Unix time of the latest upload, by the clock of the node that received it."""
    credential_time_ms: int = 0
    """Unix time of the credential's last change, or 0 before release 0.3.0. It rises with each change."""
    credential_generation: int = 0
    erased_time_ms: int = 0
    has_followed: bool = True
    """False if the federation was moved or restored here, and the client has not uploaded since."""
    erased_sequence: int = 0
    """The uploads up to this sequence are erased."""
    is_overriding: bool = False
    """Whether it was rotated, revoked or erased during the present suspension."""
    partition: str = ""
    partition_time_ms: int = 0
    erasure_floor_version: int | None = None
    """See `CredentialState`."""
    is_upload_undone: bool = False
    """Whether a rollback has undone all of its uploads."""


class RestoreGap(Struct, frozen=True):
    """What the last restore lacks of one client."""

    client_id: str
    has_credential: bool
    restored_sequence: int
    restored_version: int
    next_sequence: int | None
    """The client's first sequence after the restore: the backup lacks the uploads in between. None if the
    client has not uploaded since, and 0 if it did so without its previous state."""
    skipped_ranges: tuple[tuple[int, int], ...] = ()
    """The first and last of each range of unused sequences below `restored_sequence` or above
    `next_sequence`. A client that uploads out of order may have used them after the backup."""


class RestoreReport(Struct, frozen=True):
    round_id: int
    time_s: float
    """Unix time of the backup. For copied data directories, that of their newest upload."""
    clients: list[RestoreGap]
    omissions: list[Omission] = []
    """What the backup itself lacked. The list can grow until the backfill has ended."""


class StaleReads(Struct, frozen=True):
    """The nodes that may still answer without a change that was committed before the request."""

    node_indexes: list[int]
    remaining_s: float
    """After this time none of them does."""


class Shard(Struct, frozen=True):
    """The uploads whose id modulo `count` is `index`. Unlike ranges, shards are equal for sparse ids."""

    index: int = 0
    count: int = 1


ALL_UPLOADS = Shard()
