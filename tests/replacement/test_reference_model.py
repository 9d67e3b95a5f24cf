"""Seeded operations against a reference model that holds each client's digest and latest upload by round."""

import random
import time
from dataclasses import dataclass, replace

import numpy as np
import pytest

from fedkin import Client, ConflictError, ExpiredError, ModelReplacedError
from tests.replacement.test_points import create_skewed_cluster, get_separated_time
from tests.replacement.test_repetition import restore_backup
from tests.transfer.commands import run_command

NAME = "chain"
STEP_COUNT = 150
WEIGHTS = {"sync": 30, "upload": 8, "roll_back": 30, "like": 3, "erase": 2, "partition": 3, "skew": 3}


@dataclass(frozen=True)
class ClientState:
    digest: str | None = None
    """None for the initial parameters."""
    inputs: frozenset = frozenset()
    unread_sequence: int = 0
    """Of a latest upload that has no model."""
    erasure_count: int = 0


class Reference:
    def __init__(self, cluster, directory, seed):
        self.cluster, self.admin, self.directory = cluster, cluster.admin, directory
        self.random, self.generator = random.Random(seed), np.random.default_rng(seed)
        self.clients, self.states, self.owners, self.points = {}, {}, {}, []
        self.has_rebuilt_import = False
        self.rollback_count = self.exact_count = 0
        initial = {"w": np.zeros(200, np.float32), "ids": np.zeros(1, np.int64)}
        cluster.create_federation(NAME, initial)
        for credentials in self.admin.enroll_clients(NAME, ["0", "1", "2", "3"]):
            self.open_client(credentials, {credentials.client_id})

    def open_client(self, credentials, owners):
        """`owners` are the clients whose integer tensor it may get."""
        client_id = credentials.client_id
        if client_id in self.clients:
            self.clients[client_id].close()
        self.clients[client_id] = Client(credentials, self.directory / client_id)
        self.owners[client_id] = {0, *(int(each) + 1 for each in owners)}
        self.states.setdefault(client_id, ClientState())
        self.read_model(client_id)

    def read_model(self, client_id):
        model = self.clients[client_id].get_model()
        assert model.parameters["ids"][0] in self.owners[client_id]
        inputs = frozenset((entry.client_id, entry.sequence) for entry in model.lineage)
        digest, state = model.digest if inputs else None, self.states[client_id]
        self.states[client_id] = replace(state, digest=digest, inputs=inputs, unread_sequence=0)
        return model

    def create_parameters(self, client_id):
        values = 1 + 0.3 * self.generator.standard_normal(200, np.float32)
        return {"w": values, "ids": np.full(1, int(client_id) + 1, np.int64)}

    def run_step(self):
        (action,) = self.random.choices(list(WEIGHTS), list(WEIGHTS.values()))
        getattr(self, f"run_{action}")(self.random.choice(list(self.clients)))
        self.points.append((self.admin.get_phase(NAME).round_id, get_separated_time(), dict(self.states)))

    def run_sync(self, client_id):
        self.clients[client_id].sync(self.create_parameters(client_id))
        self.read_model(client_id)

    def run_upload(self, client_id):
        sequence = self.clients[client_id].upload(self.create_parameters(client_id)).sequence
        self.states[client_id] = replace(self.states[client_id], unread_sequence=sequence)

    def run_like(self, source_id):
        if self.read_model(source_id).lineage:
            (credentials,) = self.admin.enroll_clients(NAME, [str(len(self.clients))], like=source_id)
            self.open_client(
                credentials, {credentials.client_id, *(each - 1 for each in self.owners[source_id])}
            )

    def run_erase(self, client_id):
        self.admin.erase_client(NAME, client_id, confirm=client_id)
        self.states[client_id] = ClientState(erasure_count=self.states[client_id].erasure_count + 1)
        self.open_client(self.admin.rotate_client(NAME, client_id), {client_id})
        assert not self.states[client_id].inputs
        for other_id in self.clients:
            assert all(entry.client_id != client_id for entry in self.read_model(other_id).lineage)

    def run_partition(self, client_id):
        self.admin.set_partition(NAME, [client_id], self.random.choice(["", "other"]))

    def run_skew(self, client_id):
        (self.directory / "skew").write_text("-300")
        self.run_sync(client_id)
        (self.directory / "skew").write_text("0")

    def run_roll_back(self, client_id):
        if not self.points:
            return
        round_id, time_s, expected_states = self.random.choice(self.points[-30:])
        target = self.random.choice([{"to_round": round_id}, {"to_round": round_id}, {"to": time_s}])
        client_ids = self.random.choice([None, None, [client_id]])
        try:
            plan = self.admin.plan_rollback(NAME, client_ids=client_ids, **target)
            self.admin.rollback_federation(NAME, confirm=NAME, client_ids=client_ids, **target)
        except (ConflictError, ExpiredError) as error:
            assert "nothing was changed" in str(error)
            assert "to" in target or self.rollback_count > 15
            return
        self.rollback_count += 1
        for each in client_ids or self.clients:
            if self.admin.get_client_status(NAME, each).version > self.clients[each].directory.state.version:
                with pytest.raises(ModelReplacedError):
                    self.clients[each].sync(self.create_parameters(each))
            self.check_copy(each, expected_states.get(each, ClientState()), each in plan.inexact_ids)

    def check_copy(self, client_id, expected, is_reported):
        replacement, state = self.read_model(client_id).replacement, self.states[client_id]
        if state.erasure_count > expected.erasure_count:
            assert not state.inputs
        elif expected.unread_sequence:
            upload = client_id, expected.unread_sequence
            assert upload in state.inputs and (
                state.inputs == {upload} or replacement.is_exact or is_reported
            )
        elif replacement.is_exact:
            assert state.digest == expected.digest and not is_reported
            self.exact_count += 1
        else:
            assert state.inputs <= expected.inputs or self.has_rebuilt_import

    def restore_federation(self):
        run_command(self.cluster, "federation", "backup", NAME, path := self.directory / str(time.time()))
        restore_backup(self.cluster, NAME, path)
        self.record_import()
        for client_id in self.clients:
            self.read_model(client_id)

    def record_import(self):
        """It loses the round of a model that an erasure has rebuilt, which is then an inexact source."""
        self.has_rebuilt_import = any(state.erasure_count for state in self.states.values())

    def move_federation(self, destination):
        run_command(self.cluster, "federation", "move", NAME, "--to", destination.admin_path)
        self.cluster, self.admin = destination, destination.admin
        self.record_import()


@pytest.mark.parametrize("seed", [0, 1, 3, 22])
def test_rollbacks_agree_with_the_reference_model(seed, tmp_path):
    settings = {"client_rate_per_s": 10_000}
    with (
        create_skewed_cluster(tmp_path / "skew", node_settings=settings) as cluster,
        create_skewed_cluster(tmp_path / "skew", node_settings=settings) as destination,
    ):
        reference = Reference(cluster, tmp_path, seed)
        for step_index in range(STEP_COUNT):
            reference.run_step()
            if step_index == STEP_COUNT // 3:
                reference.restore_federation()
            elif step_index == 2 * STEP_COUNT // 3:
                reference.move_federation(destination)
        for client in reference.clients.values():
            client.close()
        assert reference.rollback_count > 32 and reference.exact_count > 20
