"""The records that assign clients to partitions: on request, at an enrollment, or after a restore."""

from collections.abc import Iterable, Mapping

from fedkin.ledger.records import PartitionRecord
from fedkin.ledger.replacement_types import PartitionChange
from fedkin.ledger.state import Federation
from fedkin.protocol.admin import CredentialState
from fedkin.protocol.errors import ConflictError, NotFoundError
from fedkin.protocol.names import validate_name
from fedkin.protocol.replacement import PartitionUpdate
from fedkin.server.state.phases import get_time_ms


def plan_partition_update(federation: Federation, update: PartitionUpdate) -> list[PartitionRecord]:
    """A client that is in the partition already needs no change, whatever state the sender has read."""
    _validate_partition(update.partition)
    changes = []
    for client_id, time_ms in update.expected_times_ms.items():
        if not (client := federation.clients.get(client_id)):
            raise NotFoundError(f"client {client_id!r} is not enrolled in federation {federation.name!r}")
        if client.partition_time_ms == time_ms:
            # During a suspension even the same partition is a change, which outranks the archived ones.
            if client.partition != update.partition or federation.lifecycle.phase == "suspended":
                changes.append(PartitionChange(client_id, time_ms, update.partition))
        elif client.partition != update.partition:
            raise ConflictError(
                f"the partition of client {client_id!r} changed meanwhile: its partition_time_ms is "
                f"{client.partition_time_ms}, expected {time_ms}"
            )
    return _create_records(federation, changes)


def plan_enrollment(
    federation: Federation, client_ids: Iterable[str], partition: str
) -> list[PartitionRecord]:
    """Commit them in the entry that enrolls the clients, so that none can upload outside its partition."""
    _validate_partition(partition)
    new_ids = [each for each in client_ids if partition and each not in federation.clients]
    return _create_records(federation, [PartitionChange(each, 0, partition) for each in new_ids])


def plan_repetition(federation: Federation, states: Mapping[str, CredentialState]) -> list[PartitionRecord]:
    """Return the changes among `states` that are later than those of a restored federation."""
    changes = []
    for client_id, state in states.items():
        _validate_partition(state.partition)
        if state.partition_time_ms > (time_ms := federation.get_credential(client_id).partition_time_ms):
            changes.append(PartitionChange(client_id, time_ms, state.partition, state.partition_time_ms))
    return _create_records(federation, changes)


def _validate_partition(partition: str) -> None:
    if partition:
        validate_name("partition", partition)


def _create_records(federation: Federation, changes: list[PartitionChange]) -> list[PartitionRecord]:
    history = federation.lifecycle.history_key
    return [PartitionRecord(federation.name, history, changes, get_time_ms())] if changes else []
