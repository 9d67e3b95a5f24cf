"""The part of the replicated state that tracks the archive. See `fedkin.protocol.archive`."""

import msgspec

from fedkin.protocol.archive import BackupProgress, ControlRecord


class Chain(msgspec.Struct, array_like=True):
    """A federation's records in the archive, from this cluster's claim on."""

    first_index: int
    next_index: int
    """Of `intent`, or of the next record if there is none."""
    is_resuming: bool
    """Whether the suspended federation is about to serve, so that its records call it active."""
    head_nonce: str = ""
    """Of the last confirmed record. Until there is one, another cluster can win `first_index`."""
    intent: ControlRecord | None = None
    """The record that any node may write now."""
    is_intent_complete: bool = False
    """Whether `intent` left out no change that preceded it."""
    has_later_changes: bool = False
    """Whether another record must follow `intent`."""
    next_client_index: int = 0
    """The clients from this index on are in no record yet."""
    changed_client_indexes: list[int] = []
    """Sorted. The clients below `next_client_index` that have changed since their last record."""
    archived_round_id: int = 0
    """The archive has every change before this round."""
    origin_id: str = ""
    """In the keys of the records. Unlike that of the federation, it is set for release 0.2.0 too."""
    backup: BackupProgress | None = None
    renewal_clock_s: float = 0.0
    """The ledger time until which the records of renewals have used up their rate."""


class ClusterArchive(msgspec.Struct, array_like=True):
    generation: int = 0
    """Rises with each change of the archive, of the writer or of its start."""
    archive_id: str = ""
    """Empty until the nodes have agreed on an archive."""
    cluster_id: str = ""
    writer_id: str = ""
    start_count: int = 0
    start_nonce: str = ""
    """Empty after a reset, which gives up the last start's object."""
    unchecked_start: tuple[int, int] | None = None
    """The position and `last_upload_id` at a start of all nodes that did not wait for the archive."""
    final_records: list[ControlRecord] = []
    """The unconfirmed records of chains that have ended, in the order in which they must be written."""
    deferred_renewal_names: list[str] = []
    """The federations with renewed tokens that wait for a later record."""
