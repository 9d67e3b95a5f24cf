"""Checks what the clients and the operator of `faults.replacements` have seen."""

from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

from fedkin import Model
from fedkin.protocol.completeness import has_all_neighbors
from fedkin.protocol.messages import LineageEntry, ModelInfo


class Sync(NamedTuple):
    client_id: str
    sequence: int
    base_version: int
    start_s: float
    end_s: float
    model: Model | None
    """None after `ModelReplacedError`."""


class Rollback(NamedTuple):
    """One client's part of a rollback."""

    client_id: str
    round_id: int
    chosen_s: float
    """Every version that a client has received by this time is from `round_id` or earlier."""
    versions: list[int]
    """The copies that it has created. A call that is repeated after an unknown outcome may create several."""


@dataclass
class ReplacementHistory:
    syncs: list[Sync] = field(default_factory=list)
    rollbacks: list[Rollback] = field(default_factory=list)
    copies: dict[tuple[str, int], tuple[ModelInfo, ModelInfo]] = field(default_factory=dict)
    """By client_id and version, each with its source."""
    partition_changes: list[tuple[str, str, float, float]] = field(default_factory=list)
    """The client_id, the partition, and the start and the end of the call, in their order."""

    def describe_counts(self) -> str:
        refused_count = sum(not sync.model for sync in self.syncs)
        return (
            f"{len(self.syncs) - refused_count} syncs, {refused_count} refused as replaced, "
            f"{len(self.copies)} copied versions, {len(self.partition_changes)} partition assignments"
        )


def check_replacements(history: ReplacementHistory) -> Iterator[str]:
    if all(sync.model for sync in history.syncs):
        yield "no upload was refused as replaced"
    for check in (_check_versions, _check_copies, _check_rollbacks, _check_partitions):
        yield from check(history)


def _check_versions(history: ReplacementHistory) -> Iterator[str]:
    contents = {key: (info.digest, info.lineage) for key, (info, _) in history.copies.items()}
    for sync in history.syncs:
        if not (model := sync.model):
            if not any(key[0] == sync.client_id and key[1] > sync.base_version for key in history.copies):
                yield f"{sync} was refused, although no rollback followed its base version"
            continue
        if model.version <= sync.base_version or not has_all_neighbors(model.lineage):
            yield f"{sync} returned an old or incomplete model"
        content = model.digest, model.lineage
        if contents.setdefault((sync.client_id, model.version), content) != content:
            yield f"version {model.version} of {sync.client_id} has two digests or lineages"


def _check_copies(history: ReplacementHistory) -> Iterator[str]:
    for info, source in history.copies.values():
        assert info.replacement
        if info.replacement.is_exact and (info.digest, info.lineage) != (source.digest, source.lineage):
            yield f"{info} differs from its source, {source}"
        is_subset = set(map(_get_key, info.lineage)) <= set(map(_get_key, source.lineage))
        if not (is_subset or _is_unblended_upload(history, info, source)):
            yield f"{info} has an input that its source lacks: {source}"


def _is_unblended_upload(history: ReplacementHistory, info: ModelInfo, source: ModelInfo) -> bool:
    """Whether its only input is the client's latest upload at the rollback's point, which had no model."""
    round_id = next(
        (
            each.round_id
            for each in history.rollbacks
            if each.client_id == info.client_id and info.version in each.versions
        ),
        0,
    )
    uploads = [
        (sync.sequence, sync.model.version)
        for sync in history.syncs
        if sync.client_id == info.client_id
        and sync.model
        and sync.model.receipt
        and sync.model.receipt.round_id <= round_id
    ]
    sequence, version = max(uploads, default=(0, 0))
    inputs = [(entry.client_id, entry.sequence) for entry in info.lineage]
    return inputs == [(info.client_id, sequence)] and version > source.version


def _check_rollbacks(history: ReplacementHistory) -> Iterator[str]:
    for rollback in history.rollbacks:
        if not rollback.versions:
            yield f"{rollback} has created no version"
        for info, source in (history.copies[rollback.client_id, each] for each in rollback.versions):
            assert info.replacement
            if any(entry.round_id > rollback.round_id for entry in (*source.lineage, *info.lineage)):
                yield f"{rollback} has copied a later version: {source}"
            for sync in history.syncs:
                if not (sync.model and sync.model.receipt):
                    continue
                is_own = sync.client_id == rollback.client_id
                if is_own and sync.end_s < rollback.chosen_s and sync.model.version > source.version:
                    yield f"{rollback} has copied version {source.version}, which is older than {sync}"
                if sync.model.receipt.round_id <= info.replacement.round_id:
                    continue
                if is_own and sync.base_version < info.version:
                    yield f"{sync} was trained from a model that {rollback} had replaced"
                for entry in sync.model.lineage:
                    is_replaced = rollback.round_id < entry.round_id <= info.replacement.round_id
                    if entry.client_id == rollback.client_id and is_replaced:
                        yield f"{sync} has the input {entry}, which {rollback} had discarded"


def _check_partitions(history: ReplacementHistory) -> Iterator[str]:
    def list_partitions(client_id: str, sync: Sync) -> set[str]:
        """Return those that the client may have been in during `sync`."""
        partitions: set[str] = set()
        for changed_id, partition, start_s, end_s in history.partition_changes:
            if changed_id == client_id and start_s < sync.end_s:
                partitions = {partition} if end_s < sync.start_s else {*partitions, partition}
        return partitions

    for sync in history.syncs:
        for entry in sync.model.lineage if sync.model else ():
            if list_partitions(entry.client_id, sync).isdisjoint(list_partitions(sync.client_id, sync)):
                yield f"{sync} has the input {entry} from another partition"


def _get_key(entry: LineageEntry) -> tuple[str, int, str]:
    return entry.client_id, entry.sequence, entry.digest
