"""Builders of valid records, and a state machine with one federation."""

from array import array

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
    UploadRecord,
    create_attempt_id,
)
from fedkin.ledger.state import create_state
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
