"""Seeded operations against a reference model that holds each client's digest and latest upload by round."""

import random
import time
from contextlib import suppress
from dataclasses import dataclass, replace

import numpy as np
import pytest

from fedkin import Client, ConflictError, ExpiredError, ModelReplacedError
from fedkin.testing.node_process import wait_until
from tests.replacement.test_points import create_skewed_cluster, get_separated_time
from tests.replacement.test_repetition import restore_backup
from tests.transfer.commands import resume_federation, run_command, suspend_federation

NAME = "chain"
STEP_COUNT = 180
WEIGHTS = {"sync": 30, "upload": 8, "roll_back": 30, "like": 3, "erase": 2, "partition": 3, "skew": 3}
WEIGHTS |= {"suspend": 1, "replay": 5}


@dataclass(frozen=True)
class ClientState:
    digest: str | None = None
    """None for the initial parameters."""
    inputs: frozenset = frozenset()
    unread_sequence: int = 0
    """Of a latest upload that has no model."""
    erasure_count: int = 0
    ancestor: "ClientState | None" = None
    """After the backup, the last state up to it from which this one descends."""


class Reference:
    def __init__(self, cluster, directory, seed):
        self.cluster, self.admin, self.directory = cluster, cluster.admin, directory
        self.random, self.generator = random.Random(seed), np.random.default_rng(seed)
        self.clients, self.states, self.owners, self.points = {}, {}, {}, []
        self.has_rebuilt_import = self.has_expired = False
        self.partitions, self.upload_partitions, self.contents = {}, {}, {}
        self.discarded_uploads, self.floors = set(), {}
        """By client_id, the version of the last rollback or erasure."""
        self.backup, self.lost_versions = None, set()
        self.disturbance_count = 0
        """Of the erasures and partition changes, which can remove another client's input."""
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
        content = model.digest, model.lineage
        assert self.contents.setdefault((client_id, model.version), content) == content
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

    def run_sync(self, client_id, **options):
        model = self.clients[client_id].sync(self.create_parameters(client_id), **options)
        partition = self.upload_partitions[client_id, model.receipt.sequence] = self.partitions.get(
            client_id, ""
        )
        for entry in model.lineage:
            assert self.partitions.get(entry.client_id, "") == partition
            assert self.upload_partitions[entry.client_id, entry.sequence] == partition
        self.read_model(client_id)

    def run_replay(self, client_id):
        """Upload training from the last replaced version that the client has read."""
        versions = [each for key, each in self.contents if key == client_id]
        if version := max((each for each in versions if each < self.floors.get(client_id, 0)), default=0):
            with pytest.raises(ModelReplacedError):
                self.clients[client_id].sync(self.create_parameters(client_id), base_version=version)

    def run_suspend(self, client_id):
        suspend_federation(self.cluster, NAME)
        resume_federation(self.cluster, NAME)
        self.check_unchanged_models(dict(self.states))

    def check_unchanged_models(self, expected_states):
        for client_id, expected in expected_states.items():
            self.read_model(client_id)
            assert expected.unread_sequence or self.states[client_id].digest == expected.digest

    def run_upload(self, client_id):
        sequence = self.clients[client_id].upload(self.create_parameters(client_id)).sequence
        self.upload_partitions[client_id, sequence] = self.partitions.get(client_id, "")
        self.states[client_id] = replace(self.states[client_id], unread_sequence=sequence)

    def run_like(self, source_id):
        if self.read_model(source_id).lineage:
            (credentials,) = self.admin.enroll_clients(NAME, [str(len(self.clients))], like=source_id)
            self.open_client(
                credentials, {credentials.client_id, *(each - 1 for each in self.owners[source_id])}
            )
            self.partitions[credentials.client_id] = self.partitions.get(source_id, "")
            state, source = self.states[credentials.client_id], self.states[source_id]
            assert state.inputs <= source.inputs and (
                state.inputs < source.inputs or state.digest == source.digest
            )
            # A lacking first input takes all others with it.
            lacking = source.inputs - state.inputs
            assert (all if state.inputs else any)(self.may_be_left_out(each, source_id) for each in lacking)
            if self.backup:
                self.states[credentials.client_id] = replace(state, ancestor=ClientState())

    def may_be_left_out(self, upload, client_id):
        """Whether it is in another partition, or its client's model was rolled back to before it."""
        is_moved = self.partitions.get(upload[0], "") != self.partitions.get(client_id, "")
        return is_moved or upload in self.discarded_uploads

    def run_erase(self, client_id):
        self.admin.erase_client(NAME, client_id, confirm=client_id)
        self.states[client_id] = ClientState(erasure_count=self.states[client_id].erasure_count + 1)
        self.floors[client_id] = self.admin.get_client_status(NAME, client_id).version
        self.disturbance_count += 1
        self.open_client(self.admin.rotate_client(NAME, client_id), {client_id})
        assert not self.states[client_id].inputs
        for other_id in self.clients:
            assert all(entry.client_id != client_id for entry in self.read_model(other_id).lineage)

    def run_partition(self, client_id):
        self.partitions[client_id] = self.random.choice(["", "other"])
        self.admin.set_partition(NAME, [client_id], self.partitions[client_id])
        self.disturbance_count += 1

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
            if plan.expired_ids and self.has_expired:
                with pytest.raises(ExpiredError):
                    self.admin.rollback_federation(NAME, confirm=NAME, client_ids=client_ids, **target)
                target["allow_expired"] = True
            self.admin.rollback_federation(NAME, confirm=NAME, client_ids=client_ids, **target)
        except (ConflictError, ExpiredError) as error:
            assert "nothing was changed" in str(error)
            assert "to" in target or self.rollback_count > 15
            return
        self.rollback_count += 1
        for each in client_ids or self.clients:
            version = self.admin.get_client_status(NAME, each).version
            expected = expected_states.get(each, ClientState())
            if version > self.clients[each].directory.state.version:
                self.floors[each] = version
                with pytest.raises(ModelReplacedError):
                    self.clients[each].sync(self.create_parameters(each))
            self.check_copy(each, expected, each in plan.inexact_ids, each in plan.expired_ids)
            if self.backup:
                self.states[each] = replace(self.states[each], ancestor=expected.ancestor or expected)
            kept = max((number for key, number in self.states[each].inputs if key == each), default=0)
            self.discarded_uploads |= {
                key for key in self.upload_partitions if key[0] == each and key[1] > kept
            }

    def check_copy(self, client_id, expected, is_reported, is_expired):
        replacement, state = self.read_model(client_id).replacement, self.states[client_id]
        if state.erasure_count > expected.erasure_count:
            assert not state.inputs
        elif is_expired:
            assert not replacement.is_exact
            assert expected.unread_sequence or state.inputs <= expected.inputs or self.has_rebuilt_import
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

    def back_up_federation(self):
        run_command(self.cluster, "federation", "backup", NAME, path := self.directory / str(time.time()))
        self.backup = path, list(self.points), dict(self.states), set(self.contents)
        self.states = {key: replace(state, ancestor=state) for key, state in self.states.items()}

    def restore_federation(self):
        """`resume` repeats the enrollments, erasures, partitions and rollbacks since the backup."""
        (path, self.points, saved_states, saved_versions), self.backup = self.backup, None
        self.lost_versions = self.contents.keys() - saved_versions
        base_versions = {key: client.base_version for key, client in self.clients.items()}
        restore_backup(self.cluster, NAME, path)
        self.record_import()
        for client_id, state in self.states.items():
            expected, saved = state.ancestor or ClientState(), saved_states.get(client_id, ClientState())
            self.run_replay(client_id)
            self.read_model(client_id)
            actual = self.states[client_id] = replace(self.states[client_id], ancestor=None)
            if state.erasure_count > min(saved.erasure_count, expected.erasure_count):
                assert not actual.inputs
            elif expected.unread_sequence:
                assert (client_id, expected.unread_sequence) in actual.inputs
            elif actual.digest != expected.digest:
                own_inputs = [
                    {each for each in it.inputs if each[0] == client_id} for it in (actual, expected)
                ]
                assert self.disturbance_count > 0 and own_inputs[0] == own_inputs[1]
        self.points.append((self.admin.get_phase(NAME).round_id, get_separated_time(), dict(self.states)))
        for client_id, version in base_versions.items():
            self.run_sync(client_id, base_version=version)

    def record_import(self):
        """It loses the round of a model that an erasure has rebuilt, which is then an inexact source."""
        self.has_rebuilt_import = any(state.erasure_count for state in self.states.values())

    def move_federation(self, destination):
        run_command(self.cluster, "federation", "move", NAME, "--to", destination.admin_path)
        self.cluster, self.admin = destination, destination.admin
        self.record_import()

    def expire_uploads(self):
        """Only the latest uploads and the inputs of the current models stay."""
        (credentials,) = self.admin.enroll_clients(NAME, ["probe"], partition="probe")
        with Client(credentials, self.directory / "probe") as probe:
            sequence, _ = (probe.upload(self.create_parameters("0")).sequence for _ in range(2))
        self.admin.update_settings(NAME, {"upload_retention_s": 0})

        def is_expired():
            with suppress(ExpiredError):
                return not self.admin.get_upload(NAME, "probe", sequence)
            return True

        wait_until(is_expired, "an old upload expires")
        self.admin.update_settings(NAME, {"upload_retention_s": 86_400})
        self.has_expired = True

    def check_lineages(self):
        """A version keeps its content, unless it is erased, or the restore has lost it."""
        for (client_id, version), content in self.contents.items():
            try:
                info = self.admin.get_lineage(NAME, client_id, version)
            except ExpiredError:
                assert self.states[client_id].erasure_count or (client_id, version) in self.lost_versions
            else:
                assert (info.digest, info.lineage) == content


@pytest.mark.parametrize("seed", [0, 1, 3, 22])
def test_rollbacks_agree_with_the_reference_model(seed, tmp_path):
    options = {"node_settings": {"client_rate_per_s": 10_000}}
    with (
        create_skewed_cluster(tmp_path / "skew", **options) as cluster,
        create_skewed_cluster(tmp_path / "skew", **options) as destination,
    ):
        reference = Reference(cluster, tmp_path, seed)
        events = {
            30: reference.back_up_federation,
            55: reference.restore_federation,
            90: lambda: reference.move_federation(destination),
            140: reference.expire_uploads,
        }
        for step_index in range(STEP_COUNT):
            reference.run_step()
            events.get(step_index, lambda: None)()
        reference.check_lineages()
        for client in reference.clients.values():
            client.close()
        assert reference.rollback_count > 32 and reference.exact_count > 20
