"""The compiled rules of a round agree with a plain reference, also across restarts and held tables."""

import collections
import contextlib
import random
from dataclasses import dataclass, field

import numpy as np
import pytest
from msgspec.structs import replace

from fedkin.attention.profiles import PROFILE_DTYPE, PROFILE_VERSION
from fedkin.ledger import records
from fedkin.ledger.outcomes import Verdict
from fedkin.ledger.rules.rounds import list_outcomes
from fedkin.ledger.sequences import contains_sequence
from fedkin.ledger.state import Model, Upload
from fedkin.protocol.messages import FederationSettings
from fedkin.protocol.schema import TensorSpec, compute_digest
from tests.ledger.records import LedgerDriver
from tests.ledger.test_replica import open_replica

NAMES = ("g", "h", "i")


@dataclass
class ReferenceClient:
    index: int
    generation: int = 1
    has_token: bool = True
    sequences: set = field(default_factory=set)
    erased_sequence: int = 0
    version: int = 0
    upload: Upload | None = None
    model: Model | None = None
    profile: bytes = b""
    has_erased_input: bool = False


@dataclass
class ReferenceFederation:
    clients: dict = field(default_factory=dict)
    uploads: list = field(default_factory=list)
    settings_generation: int = 1
    first_attempt_position: int | None = 0
    """None while it is paused or suspended."""


class Reference:
    """It takes only the horizons from the state, since other tests cover the expiry."""

    def __init__(self, driver):
        self.driver, self.last_upload_id = driver, 0
        self.federations = {name: ReferenceFederation() for name in NAMES}

    def check_upload(self, record):
        federation, start_position = (
            self.federations[record.federation],
            records.get_start_position(record.attempt_id),
        )
        if not (client := federation.clients.get(record.client_id)):
            return Verdict.UNKNOWN_TARGET
        if record.sequence in client.sequences:
            return Verdict.DUPLICATE
        if record.credential_generation != client.generation:
            return Verdict.CREDENTIAL_CHANGED
        if federation.first_attempt_position is None or start_position < federation.first_attempt_position:
            return Verdict.NOT_ACTIVE
        if start_position < self.driver.cluster.attempt_horizon:
            return Verdict.ATTEMPT_EXPIRED
        return Verdict.APPLIED if len(record.holder_incarnations) >= 2 else Verdict.NOT_DURABLE

    def accepts_model(self, record):
        federation, basis = self.federations[record.federation], record.basis
        owners = [list(federation.clients.values())[index] for index in basis.neighbor_indexes]
        retention = self.driver.machine.state.federations[record.federation].retention
        return (
            basis.settings_generation == federation.settings_generation
            and all(owner.has_token for owner in owners)
            and all(
                each > owner.erased_sequence
                for each, owner in zip(basis.neighbor_sequences, owners, strict=True)
            )
            and all(map(retention.is_retained, memoryview(record.blend.neighbor_upload_ids).cast("q")))
        )

    def apply_upload(self, record):
        """Return the verdict, the upload and the model."""
        if (verdict := self.check_upload(record)) is not Verdict.APPLIED:
            return verdict, None, None
        name, sequence, position = record.federation, record.sequence, self.driver.cluster.position
        federation, self.last_upload_id = self.federations[name], self.last_upload_id + 1
        client = federation.clients[record.client_id]
        gap_start = max((each for each in client.sequences if each < sequence), default=0) + 1
        upload = Upload(
            *(
                self.last_upload_id,
                name,
                record.client_id,
                sequence,
                position,
                record.digest,
                record.attempt_id,
            ),
            data_fragment_count=0,
            ordinal=len(federation.uploads) + 1,
            received_at_s=record.received_at_s,
            parity_count=record.parity_count,
            holder_mask=sum(1 << index for index in record.holder_incarnations),
            gap_start=gap_start if gap_start < sequence else 0,
        )
        federation.uploads.append(upload)
        client.sequences.add(sequence)
        if sequence < max(client.sequences):
            return verdict, upload, None
        client.upload, client.profile = upload, record.profile
        if not (record.blend and self.accepts_model(record)):
            return verdict, upload, None
        client.version, client.has_erased_input = client.version + 1, False
        client.model = Model(name, record.client_id, client.version, position, upload.upload_id, record.blend)
        return verdict, upload, client.model

    def erase_client(self, name, client):
        """Return the ids of its uploads."""
        federation = self.federations[name]
        upload_ids = [
            each.upload_id for each in federation.uploads if each.client_id == client.upload.client_id
        ]
        client.erased_sequence = max(client.sequences)
        client.sequences = set(range(1, client.erased_sequence + 1))
        client.generation, client.version, client.has_token = client.generation + 1, client.version + 1, False
        client.upload, client.model, client.profile, client.has_erased_input = None, None, b"", False
        for each in federation.clients.values():
            each.has_erased_input |= bool(each.model and set(each.model.get_upload_ids()) & set(upload_ids))
        return upload_ids

    def raise_versions(self, name, floor):
        """Call it before the record is applied."""
        for client in self.federations[name].clients.values():
            client.version = max(floor, client.version + 1)
            if client.model:
                position = self.driver.cluster.position + 1
                client.model = replace(client.model, version=client.version, round_id=position)

    def assert_equal_state(self, state):
        for name, expected_federation in self.federations.items():
            federation, expected_clients = state.federations[name], expected_federation.clients
            assert list(federation.clients) == list(expected_clients)
            assert federation.table.upload_count == len(expected_federation.uploads)
            assert federation.table.latest_count == sum(
                bool(each.upload) for each in expected_clients.values()
            )
            with federation.table.profiles.lock_arrays(len(expected_clients)) as arrays:
                is_eligible = arrays.is_eligible.tolist()
            for client, expected in zip(federation.clients_by_index, expected_clients.values(), strict=True):
                for attribute in (
                    "upload",
                    "model",
                    "version",
                    "profile",
                    "erased_sequence",
                    "has_erased_input",
                ):
                    assert getattr(client, attribute) == getattr(expected, attribute), attribute
                candidates, boundaries = (
                    range(1, max(expected.sequences, default=0) + 3),
                    client.used_sequences,
                )
                assert {
                    each for each in candidates if contains_sequence(boundaries, each)
                } == expected.sequences
                assert is_eligible[client.index] == bool(expected.has_token and expected.upload)
                assert (
                    not client.model
                    or all(map(federation.retention.is_retained, client.model.get_upload_ids()))
                    or client.has_erased_input
                )


def create_federations(driver):
    for name in NAMES:
        attempt_id, settings = (
            records.create_attempt_id(driver.cluster.position),
            FederationSettings(upload_retention_s=30),
        )
        driver.apply(records.InitialChunkRecord(attempt_id, 0, bytes(8)))
        tensors = [TensorSpec("w", "F32", (2,))]
        driver.apply(records.FederationRecord(attempt_id, name, tensors, compute_digest(bytes(8)), settings))


def generate_upload(generator, reference, holders):
    driver, name = reference.driver, generator.choice(NAMES)
    federation = reference.federations[name]
    client_id = generator.choice([*federation.clients, "unknown"])
    client = federation.clients.get(client_id, ReferenceClient(0))
    highest = max(client.sequences, default=0)
    sequence = generator.choice(
        [highest + 1] * 5 + [highest + 2, highest + 4, generator.randint(1, highest + 1)]
    )
    profile = np.zeros((), PROFILE_DTYPE)
    profile["version"], profile["sketch"] = PROFILE_VERSION, generator.uniform(1, 2)
    blend = basis = None
    if generator.random() < 0.8:
        recent = federation.uploads[-generator.choice([2, 5, 200]) :]
        inputs = generator.choices(recent, k=generator.choice([0, 1, 3, 32, 33, 70])) if recent else []
        upload_ids, weights = (
            np.array([each.upload_id for each in inputs], np.int64),
            generator.randbytes(8 * len(inputs) + 8),
        )
        blend = records.Blend(generator.randbytes(32).hex(), upload_ids.tobytes(), weights)
        basis = records.BlendBasis(
            federation.settings_generation - (generator.random() < 0.05),
            [federation.clients[each.client_id].index for each in inputs],
            [each.sequence for each in inputs],
        )
    return driver.create_upload(
        client_id,
        sequence,
        federation=name,
        credential_generation=client.generation - (generator.random() < 0.05),
        attempt_id=records.create_attempt_id(
            max(0, driver.cluster.position - generator.choice([0] * 9 + [100]))
        ),
        holder_incarnations=holders,
        profile=profile.tobytes() + generator.randbytes(generator.choice([0] * 19 + [24]) * (name == "h")),
        blend=blend,
        basis=basis,
    )


def apply_round(generator, reference, can_hold_table=True):
    """Return a label for each row's outcome. A third of the rounds is applied again."""
    driver, labels = reference.driver, []
    holders = dict.fromkeys(generator.sample(range(3), generator.choice([1] + [2, 3] * 5)), 1)
    uploads = [generate_upload(generator, reference, holders) for _ in range(generator.choice([1, 4, 30]))]
    record, names = driver.create_round(uploads), [(each.federation, each.client_id) for each in uploads]
    for _ in range(generator.choice([1, 1, 2])):
        table = driver.machine.state.federations[generator.choice(NAMES)].table
        with (
            table.profiles.lock_arrays(0)
            if can_hold_table and generator.random() < 0.3
            else contextlib.nullcontext()
        ):
            outcomes = [each[:3] for each in list_outcomes(driver.apply(record).applied_round, names)]
        assert outcomes == list(map(reference.apply_upload, uploads))
        labels += ((verdict, bool(model)) for verdict, _, model in outcomes)
    return labels


def apply_other_record(generator, reference):
    driver, name = reference.driver, generator.choice(NAMES)
    expected, federation = reference.federations[name], driver.machine.state.federations[name]
    client_id, client = generator.choice([(None, None), *expected.clients.items()])
    action = generator.choice(
        ["enroll", "enroll", "credential", "credential", "erase", "settings", "pause", "time"]
    )
    if expected.first_attempt_position is None:
        record = records.PhaseRecord(name, federation.lifecycle.generation, "active", None, 0)
        if federation.lifecycle.phase == "suspended":
            reference.raise_versions(name, federation.lifecycle.counter_floor)
        expected.first_attempt_position = driver.cluster.position + 1
    elif action == "enroll" or not client:
        client_id = f"client-{len(expected.clients)}"
        record = records.CredentialRecord(name, [records.CredentialChange(client_id, 0, "hash")])
        expected.clients[client_id] = ReferenceClient(len(expected.clients))
    elif action == "credential":
        token_hash = "hash" if generator.random() < 0.8 else None
        record = records.CredentialRecord(
            name, [records.CredentialChange(client_id, client.generation, token_hash)]
        )
        client.generation, client.has_token = client.generation + 1, bool(token_hash)
    elif action == "erase" and client.upload:
        record = records.ErasureRecord(
            name, client_id, client.generation, reference.erase_client(name, client)
        )
    elif action == "settings":
        settings = replace(federation.settings, neighbor_count=generator.randint(1, 64))
        record = records.SettingsRecord(name, expected.settings_generation, settings)
        expected.settings_generation += 1
    elif action == "pause":
        phase, floor = generator.choice([("paused", 0), ("suspended", generator.randint(1, 50))])
        record = records.PhaseRecord(name, federation.lifecycle.generation, phase, None, floor)
        if phase == "suspended":
            reference.raise_versions(name, floor)
        expected.first_attempt_position = None
    else:
        if all(each.first_attempt_position is not None for each in reference.federations.values()):
            driver.advance_time(12)
        return
    assert driver.apply(record).verdict is Verdict.APPLIED
    for client_id, client in expected.clients.items():
        if client.model and client.model.round_id == driver.cluster.position:
            assert client.model in driver.machine.changes.list_client_models(
                driver.machine.state, name, client_id
            )


@pytest.mark.parametrize("seed", range(8))
async def test_rounds_agree_with_the_reference(seed, tmp_path):
    generator, replica, labels = random.Random(seed), open_replica(tmp_path / "ledger"), collections.Counter()
    reference = Reference(driver := LedgerDriver(3, replica.machine))
    create_federations(driver)
    for _ in range(400):
        if generator.random() < 0.5:
            labels.update(apply_round(generator, reference))
        else:
            apply_other_record(generator, reference)
        if generator.random() < 0.05:
            table = replica.state.federations[generator.choice(NAMES)].table
            with table.profiles.lock_arrays(0):  # The checkpoint must see the profiles that wait for it.
                labels.update(apply_round(generator, reference, can_hold_table=False))
                await replica.write_checkpoint()
            replica.database.close()
            replica = open_replica(tmp_path / "ledger")
            driver.machine = replica.machine
        reference.assert_equal_state(replica.state)
    replica.database.close()
    assert len(labels) == 8, labels
