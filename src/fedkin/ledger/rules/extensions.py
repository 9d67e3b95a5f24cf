"""The rule that gives a federation one more shape. See `fedkin.protocol.shapes`."""

import msgspec

from fedkin.ledger.outcomes import Changes, Verdict
from fedkin.ledger.records import ExtensionRecord
from fedkin.ledger.rules import lifecycle
from fedkin.ledger.rules.validation import check_definition
from fedkin.ledger.state import FederationDefinition, InitialChunks, LedgerState
from fedkin.protocol.messages import Shape
from fedkin.protocol.schema import TensorSpec, compute_digest


def apply_extension(state: LedgerState, changes: Changes, record: ExtensionRecord) -> Verdict:
    chunks = state.cluster.initial_chunks.pop(record.attempt_id, InitialChunks(0)).by_offset
    if not (federation := state.federations.get(record.federation)):
        return Verdict.UNKNOWN_TARGET
    if record.expected_generation != federation.settings_generation:
        return Verdict.PREDECESSOR_CHANGED
    if not lifecycle.accepts_changes(federation):
        return Verdict.NOT_ACTIVE
    content = b"".join(chunks[offset] for offset in sorted(chunks))
    tensor_list, payload = content[: record.tensor_list_bytes], content[record.tensor_list_bytes :]
    if compute_digest(payload) != record.initial_digest:
        return Verdict.ATTEMPT_EXPIRED
    old, tensors = federation.definition, msgspec.msgpack.decode(tensor_list, type=list[TensorSpec])
    shapes = [*old.earlier_shapes, Shape(old.tensors, old.initial_digest, len(federation.clients))]
    check_definition(tensors, payload, federation.settings, shapes, is_extension=True)
    position = state.cluster.position if old.extension_position is None else old.extension_position
    federation.definition = FederationDefinition(
        old.name, tensors, record.initial_digest, payload, shapes, position, old.sketch_seed
    )
    federation.settings_generation += 1
    changes.federation_names.add(federation.name)
    changes.extended_names.add(federation.name)
    return Verdict.APPLIED
