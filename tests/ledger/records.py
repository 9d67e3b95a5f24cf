"""Builders of valid records, and a state machine with one federation."""

import copy
from array import array

import numpy as np

from fedkin.attention.profiles import PROFILE_SIZE, PROFILE_VERSION
from fedkin.ledger.placement.grid import get_grid
from fedkin.ledger.records import (
    Blend,
    CredentialChange,
    CredentialRecord,
    FederationRecord,
    IncarnationRecord,
    InitialChunkRecord,
    ProgressRecord,
    RoundRecord,
    UploadRecord,
    create_attempt_id,
)
from fedkin.ledger.row_types import NO_MODEL, ROUND_NEIGHBOR_DTYPE, ROUND_ROW_DTYPE
from fedkin.ledger.state import Federation, LedgerState, create_state
from fedkin.ledger.state_machine import StateMachine
from fedkin.protocol.messages import FederationSettings
from fedkin.protocol.schema import TensorSpec, compute_digest

CLIENT_IDS = ["a", "b", "c", "d"]
PROFILE = PROFILE_VERSION.to_bytes(2, "little").ljust(PROFILE_SIZE, b"\0")


def create_blend(neighbor_upload_ids):
    weights = [1 / (len(neighbor_upload_ids) + 1)] * (len(neighbor_upload_ids) + 1)
    return Blend(
        compute_digest(b"model"),
        array("q", neighbor_upload_ids).tobytes(),
        array("d", weights).tobytes(),
        0.0,
    )


def copy_state(state):
    result = LedgerState(copy.deepcopy(state.cluster))
    for each in state.federations.values():
        fields = each.definition, each.settings, each.settings_generation, each.retention, each.lifecycle
        result.add_federation(federation := Federation(*copy.deepcopy(fields)))
        federation.table.upload_count = each.table.upload_count
        for client in each.clients_by_index:
            federation.add_client(client.client_id).set_row(client.get_row())
    return result


class LedgerDriver:
    """Applies each record at the next position, and keeps the log for replays."""

    def __init__(self, node_count, machine=None, **settings):
        self.machine = machine or StateMachine(create_state(node_count))
        self.node_count = node_count
        self.log = []
        self.clock_s = 0.0
        attempt_id, payload = create_attempt_id(0), bytes(8)
        for node_index in range(node_count):
            self.apply(IncarnationRecord(node_index, 0, 1))
        self.apply(InitialChunkRecord(attempt_id, 0, payload))
        tensors = [TensorSpec("w", "F32", (2,))]
        self.apply(
            FederationRecord(
                attempt_id, "f", tensors, compute_digest(payload), FederationSettings(**settings)
            )
        )
        self.apply(CredentialRecord("f", [CredentialChange(name, 0, "hash") for name in CLIENT_IDS]))

    @property
    def cluster(self):
        return self.machine.state.cluster

    @property
    def federation(self):
        return self.machine.state.federations["f"]

    def apply(self, record):
        self.log.append(record)
        return self.machine.apply(len(self.log), record)

    def create_upload(self, client_id, sequence, neighbor_upload_ids=None, **overrides):
        fields = {
            "federation": "f",
            "client_id": client_id,
            "credential_generation": 1,
            "sequence": sequence,
            "digest": compute_digest(f"{client_id}/{sequence}".encode()),
            "attempt_id": create_attempt_id(self.cluster.position),
            "data_fragment_count": 0,
            "parity_count": get_grid(self.node_count).full_parity_count,
            "holder_incarnations": {index: node.incarnation for index, node in enumerate(self.cluster.nodes)},
            "received_at_s": 0.0,
            "profile": PROFILE,
            "blend": None if neighbor_upload_ids is None else create_blend(neighbor_upload_ids),
        }
        return UploadRecord(**fields | overrides)

    def create_round(self, uploads, max_ordinal=0, base_version=0):
        """Return the `RoundRecord` of `UploadRecord`s, with the first placement. A blend needs a basis."""
        rows, neighbors, weights = [], [], b""
        for each in uploads:
            federation = self.machine.state.federations.get(each.federation)
            client = federation and federation.clients.get(each.client_id)
            generation, model_digest, count = 0, b"", NO_MODEL
            if blend := each.blend:
                upload_ids = array("q", blend.neighbor_upload_ids)
                neighbors += zip(
                    upload_ids, each.basis.neighbor_sequences, each.basis.neighbor_indexes, strict=True
                )
                generation, model_digest = each.basis.settings_generation, bytes.fromhex(blend.digest)
                weights, count = weights + blend.weights, len(upload_ids)
            identity = (
                federation.federation_id if federation else 1,
                each.credential_generation,
                each.sequence,
            )
            digests = bytes.fromhex(each.digest), each.attempt_id, model_digest
            rows.append(
                (
                    *identity,
                    generation,
                    max_ordinal,
                    base_version,
                    *digests,
                    client.index if client else 10**6,
                    count,
                )
            )
        return RoundRecord(
            [(0, uploads[0].holder_incarnations, uploads[0].parity_count)],
            uploads[0].received_at_s,
            np.array(rows, ROUND_ROW_DTYPE).tobytes(),
            np.array(neighbors, ROUND_NEIGHBOR_DTYPE).tobytes(),
            weights,
            b"".join(each.profile[:PROFILE_SIZE] for each in uploads),
            {index: suffix for index, each in enumerate(uploads) if (suffix := each.profile[PROFILE_SIZE:])},
        )

    def report_clock(self, node_index, clock_s):
        cluster = self.cluster
        incarnation = cluster.nodes[node_index].incarnation
        self.apply(
            ProgressRecord(node_index, incarnation, 0, clock_s, cluster.position, cluster.last_upload_id)
        )

    def advance_time(self, duration_s, step_s=2):
        for _ in range(0, duration_s, step_s):
            self.clock_s += step_s
            for node_index in range(self.node_count):
                self.report_clock(node_index, self.clock_s)
