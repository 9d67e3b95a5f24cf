"""No committed record may stop a node: not when it is applied, checkpointed, or loaded after a restart."""

import math
import os
import random
import typing

import msgspec
import pytest
from msgspec.structs import replace

from fedkin.cluster.provision import create_member
from fedkin.ledger import levels, records
from fedkin.ledger.outcomes import Verdict
from fedkin.ledger.packing import pack_upload
from fedkin.ledger.records import create_attempt_id, decode_entry, encode_entry, encode_record
from fedkin.ledger.replacement_types import CopiedModel, ModelOrigin, PartitionChange, RollbackPoint
from fedkin.ledger.replica import open_replica
from fedkin.ledger.row_types import DIRECTORY_DTYPE
from fedkin.ledger.state import ClientRow, Lifecycle, Model, Upload
from fedkin.ledger.tokens import Token
from fedkin.protocol.archive import BackupProgress
from fedkin.protocol.audit_log import AuditEntry
from fedkin.protocol.errors import InvalidRequestError
from fedkin.protocol.messages import FederationSettings, Location
from fedkin.protocol.rollback_log import LoggedRollback
from fedkin.protocol.schema import TensorSpec, compute_digest
from fedkin.protocol.transfer import ChangeLogInfo, ExportBase, ExportCursor, ExportSummary, Omission
from fedkin.server.state.federations import FederationRegistry
from tests.ledger.records import PROFILE, LedgerDriver, create_blend

SEED_COUNT = int(os.environ.get("FEDKIN_FUZZ_SEED_COUNT", "150"))
INTEGERS = [0, 1, 2, 3, -1, 2**31, 2**62, 2**62 + 1, 2**63 - 2, 2**63 - 1, 2**63, 2**64 - 1, -(2**63)]
FLOATS = [0.0, -1.0, 1e300, math.inf, -math.inf, math.nan]
STRINGS = ["", "a", "b", "f", "g", "\0", "é/", "int8", "fedamp", "I64", "active", "moved", "suspended"]
ARCHIVE_ID, WRITER_ID = "a" * 32, "b" * 32
NEXT_LEVEL = levels.MAX_LEVEL + 1
ROW_TYPES = {"models": Model, "clients": ClientRow}


@pytest.fixture(autouse=True)
def add_next_level(monkeypatch):
    """A `LevelRecord` stops a node of a release that lacks its level."""
    monkeypatch.setitem(levels.FORMATS_BY_LEVEL, NEXT_LEVEL, levels.FORMATS_BY_LEVEL[NEXT_LEVEL - 1])
    monkeypatch.setattr(levels, "MAX_LEVEL", NEXT_LEVEL)


DIRECTORY_FIELDS = [name for name in DIRECTORY_DTYPE.names if not name.endswith("_address")]
"""A restart derives them again, so a comparison reveals a rule that has left them outdated."""


def mutate_value(generator, value):
    """Change one leaf, or the length of one container. A struct skips its constraints when it is built."""
    match value:
        case bool():
            return not value
        case int():
            return generator.choice(INTEGERS)
        case float():
            return generator.choice(FLOATS)
        case str():
            return generator.choice(STRINGS)
        case bytes():
            return generator.choice(
                [b"", value[:-1], value + b"\0", value * 2, generator.randbytes(len(value))]
            )
        case msgspec.Struct():
            name = generator.choice(value.__struct_fields__)
            field = getattr(value, name)
            if isinstance(value, records.ImportRowsRecord) and name in ROW_TYPES and generator.random() < 0.9:
                rows = [msgspec.msgpack.decode(row, type=ROW_TYPES[name]) for row in field]
                return replace(
                    value, **{name: list(map(msgspec.msgpack.encode, mutate_value(generator, rows)))}
                )
            return replace(
                value, **{name: None if generator.random() < 0.05 else mutate_value(generator, field)}
            )
        case dict():
            return {
                **value,
                next(iter(value), "sigma"): mutate_value(generator, next(iter(value.values()), 1.0)),
            }
        case list() | tuple() if value:
            items, index = list(value), generator.randrange(len(value))
            mutated = [[mutate_value(generator, items[index])]] * 6
            items[index : index + 1] = generator.choice([[], [items[index]] * 2, *mutated])
            return type(value)(items)
    return value


def generate_records(driver):
    """Yield a valid history with every type of record. Each is built from the state at that time."""

    def get_lifecycle(name):
        federation = driver.machine.state.federations.get(name)
        return federation.lifecycle if federation else Lifecycle()

    def get_intent_nonce(name):
        chain = get_lifecycle(name).chain
        return chain.intent.nonce if chain and chain.intent else ""

    def change_phase(name, phase, location=None):
        generation = get_lifecycle(name).generation
        return records.PhaseRecord(name, generation, phase, location, 1000, bool(location))

    def get_step_position():
        return driver.cluster.resize.step_position if driver.cluster.resize else 0

    def report_progress(clock_s):
        cluster = driver.cluster
        incarnation = cluster.nodes[0].incarnation
        return records.ProgressRecord(
            0, incarnation, 0, clock_s, cluster.position, cluster.last_upload_id, 60.0, "1.0", NEXT_LEVEL
        )

    settings, log = FederationSettings(upload_retention_s=1), ChangeLogInfo("host", "path", "cluster", 1)
    yield driver.create_upload("a", 1, [])
    yield driver.create_upload("b", 1, [1])
    yield records.ModelRecord("f", "a", 1, 1, PROFILE, create_blend([2]))
    yield records.SettingsRecord("f", 1, settings)
    yield records.CredentialRecord("f", [records.CredentialChange("e", 0, "hash", 3)], 10, 5, 1000)
    history, client = get_lifecycle("f").history_key, driver.machine.state.federations["f"].clients["b"]
    yield records.PartitionRecord("f", history, [PartitionChange("e", 0, "a", 4)], 6)
    logged = LoggedRollback("id", 2, 0, 1, 1, False, b"mask")
    yield records.FenceRecord("f", history, 0, "id", RollbackPoint(1, 1, 1, 1), b"\xc0", 0.0, logged)
    own_upload, origin = (
        pack_upload(client.upload, 0, 1) if client.upload else b"",
        ModelOrigin("rollback", 1, 1, True),
    )
    copy = CopiedModel(
        1, client.version, origin, "ab" * 32, [(2, 1, 1), (1, 0, 1)], [0.5, 0.5], own_upload, PROFILE
    )
    yield records.CopiedModelsRecord("f", history, [copy, CopiedModel(0, 2, origin, "", [], [])], 7, 1)
    yield records.ModelReadRecord("f", history, "b", 2)
    yield records.RefusalRecord("f", history, "b", 1, 3, "ab" * 32)
    copy = CopiedModel(2, 0, ModelOrigin("like", 1, 2, False), "ab" * 32, [(2, 1, 1)], [1.0])
    yield records.CopiedModelsRecord("f", history, [copy], 8)
    yield records.ChangeLogRecord("f", log)
    yield records.BackupRecord("f", 1.0)
    yield report_progress(5.0)
    yield records.LevelRecord(NEXT_LEVEL)
    attempt_id, payload, tensors = (
        create_attempt_id(driver.cluster.position),
        bytes(8),
        [TensorSpec("w", "F32", (2,))],
    )
    yield records.InitialChunkRecord(attempt_id, 0, payload)
    yield records.FederationRecord(
        attempt_id, "g", tensors, compute_digest(payload), settings, 9, "source", "origin", 1
    )
    uploads = [
        records.ImportedUpload(index, 1, index, driver.create_upload(client_id, 1, federation="g"))
        for index, client_id in enumerate("ab", 1)
    ]
    yield records.ImportRowsRecord("g", [], [])
    yield records.BackfillStartRecord("g", ExportBase(0, 1, 1, 1, [(1, 5)]), get_lifecycle("g").history_key)
    yield records.BackfillUploadsRecord("g", uploads[:1], None, get_lifecycle("g").history_key)
    yield records.ImportUploadsRecord("g", 1, uploads[1:])
    for changed_round_id in (1, 2):
        models, clients = [], []
        for index, client_id in enumerate("ab"):
            upload = Upload(
                3 + index, "g", client_id, 1, 1, "ab" * 32, uploads[index].record.attempt_id, 1, 1, 0.0
            )
            models.append(Model("g", client_id, 1, 1, upload.upload_id, create_blend([4 - index])))
            clients.append(
                ClientRow(client_id, index, "hash", 1, (1, 2), upload, models[-1], PROFILE, changed_round_id)
            )
        yield records.ImportRowsRecord("g", list(map(msgspec.msgpack.encode, models)), [])
        yield records.ImportRowsRecord("g", [], list(map(msgspec.msgpack.encode, clients)))
    yield records.ImportPageRecord(
        "g", ExportSummary(9, 1.0, settings, 2, 2, (1, 1.0), [log]), ExportCursor(), True
    )
    yield change_phase("g", "suspended")
    yield records.RollbackLogRecord("g", get_lifecycle("g").history_key, logged)
    yield change_phase("g", "active")
    old_model = msgspec.msgpack.encode(replace(models[0], round_id=get_lifecycle("g").import_position + 1))
    yield records.BackfillUploadsRecord("g", uploads[:1], (0, 1), get_lifecycle("g").history_key)
    yield records.BackfillModelsRecord("g", [old_model], 1, True, get_lifecycle("g").history_key)
    yield records.AcceptMissingRecord("g", get_lifecycle("g").import_position)
    yield records.OmissionRecord("g", get_lifecycle("g").import_position, Omission("an upload", True))
    yield driver.create_upload("a", 2, [4], federation="g")
    attempt_id, tensor_list = (
        create_attempt_id(driver.cluster.position),
        msgspec.msgpack.encode([TensorSpec("w", "F32", (3,))]),
    )
    yield records.InitialChunkRecord(attempt_id, 0, tensor_list + bytes(12))
    generation = getattr(driver.machine.state.federations.get("g"), "settings_generation", 0)
    yield records.ExtensionRecord(
        "g",
        attempt_id,
        len(tensor_list),
        compute_digest(bytes(12)),
        generation,
        get_lifecycle("g").history_key,
    )
    yield driver.create_upload("a", 3, [4], federation="g", basis=records.BlendBasis(1, [1], [1]))
    yield driver.create_round(
        [driver.create_upload("a", 4, [4], federation="g", basis=records.BlendBasis(1, [1], [1]))]
    )
    yield records.ErasureRecord("g", "b", 1, [4], 7)
    yield records.ErasedInputsRecord("g", [4])
    yield report_progress(30.0)
    yield records.CopiedDiskRecord(0, 0, 2000, 2000)
    yield change_phase("f", "active")
    yield records.ArchiveRecord(0, ARCHIVE_ID, "cluster", WRITER_ID)
    yield records.ColdStartRecord(1, "")
    yield records.ColdStartRecord(2, "nonce")
    for name in "fg":
        lifecycle = get_lifecycle(name)
        yield records.ChainClaimRecord(name, ARCHIVE_ID, lifecycle.generation, 0, lifecycle.history_key)
    yield records.ChainConfirmationRecord("f", get_intent_nonce("f"))
    yield records.ManifestRecord("f", "", 0, "", BackupProgress("manifest", 1.0, (1, 2), True))
    yield records.ChainConflictRecord("g", get_intent_nonce("g"), 3000)
    yield change_phase("f", "paused")
    yield change_phase("f", "moved", Location("other", ["http://127.0.0.1:1"], None))
    yield records.DeletionRecord("f", 0, "moved")
    yield records.RollbackRecord(WRITER_ID, 4000)
    yield records.IncarnationRecord(0, 1, 2)
    yield report_progress(60.0)
    members = [create_member(f"n{index}", 7400) for index in range(3)]
    members[1:] = [replace(each, first_generation=1) for each in members[1:]]
    yield records.ResizeRecord(1, members, members[:1])
    for index in range(3):
        yield records.FounderRecord(1, index, "id")
    yield records.ResizeStepRecord(1, "convert", get_step_position())
    for index in range(3):
        yield records.IncarnationRecord(index, 0 if index else 2, 3, members[index].first_generation)
        yield records.ConvertedRecord(1, index, 3, get_step_position())
    yield records.ResizeStepRecord(1, "seal", get_step_position())
    yield records.ResizeStepRecord(1, "finish", get_step_position(), [])
    yield records.ResizeRecord(2, [*members[:2], replace(members[2], first_generation=2)], members)
    yield records.StandbyRecord(2, 2, get_step_position())
    yield records.ResizeStepRecord(2, "cancel")
    yield report_progress(90.0)
    for name, federation in [("a", None), ("b", "f")]:
        yield records.TokenRecord(Token(name, name, "viewer", federation, "", "admin", 1, 2))
    for entry_id, revision, kind in [(1, 0, "change"), (1, 1, "change"), (2, 0, "refusal")]:
        entry = AuditEntry(
            entry_id=entry_id, time_s=1.0, kind=kind, actor="a", address="", node_index=0, operation="f"
        )
        yield records.AuditRecord(entry, revision, "a")
    yield change_phase("g", "active")
    credential = (
        driver.machine.state.federations["g"].get_credential("a")
        if "g" in driver.machine.state.federations
        else None
    )
    yield records.RenewalRecord("g", "a", credential.generation if credential else 0, "hash", "renewed", True)
    yield records.TokenRevocationRecord("a")
    yield records.TokenCheckRecord(ARCHIVE_ID, driver.cluster.restore_count, ["a"], ["b"])


def encode_state(state):
    """The bytes also compare NaN. A failed creation drops its chunks."""
    federations = [
        (
            each.definition,
            each.settings,
            each.retention,
            each.lifecycle,
            [*each.clients],
            [client.get_row() for client in each.clients_by_index],
        )
        for _, each in sorted(state.federations.items())
    ]
    return msgspec.msgpack.encode(
        [
            replace(state.cluster, position=0, initial_chunks={}),
            federations,
            sorted(state.audit_log.rows.items()),
            state.directory.rows[DIRECTORY_FIELDS].tolist(),
        ]
    )


def test_valid_history_applies_every_type_of_record():
    driver = LedgerDriver(1)
    verdicts = [(type(record), driver.apply(record).verdict) for record in generate_records(driver)]
    assert set(verdicts) == {(each, Verdict.APPLIED) for each in typing.get_args(records.Record)}


async def run_history(seed, path):
    """Return the verdicts of the mutated records."""
    node_count = 1 if seed % 3 else 9  # Nine have parity, but their ledger time stands still here.
    generator, replica, verdicts = random.Random(seed), open_replica(path, node_count), []
    driver, registry = LedgerDriver(node_count, replica.machine), FederationRegistry(replica)
    registry.rebuild_runtimes()

    def commit_record(record):
        try:
            (record,) = decode_entry(encode_entry(b"", [encode_record(record)])).records
        except InvalidRequestError:
            return None
        except msgspec.ValidationError:  # The type checker excludes a None in these.
            assert isinstance(record, records.RoundRecord | records.ModelRecord)
            return None
        before = encode_state(replica.state)
        if (verdict := driver.apply(record).verdict) is Verdict.APPLIED:
            registry.handle_applied(record)
        assert verdict is not Verdict.INVALID or encode_state(replica.state) == before, record
        return verdict

    try:
        for record in generate_records(driver):
            for _ in range(generator.choice([0, 0, 0, 1, 3])):
                try:
                    mutated = mutate_value(generator, record)
                except ValueError:  # `TensorSpec` checks its dtype.
                    continue
                verdicts.append(commit_record(mutated))
            commit_record(record)
            if generator.random() < 0.1:
                await replica.write_checkpoint()
                assert encode_state(replica.database.load_state()) == encode_state(replica.state)
        await replica.write_checkpoint()
    finally:
        replica.database.close()
    restarted = open_replica(path, node_count)
    restarted.database.close()
    FederationRegistry(restarted).rebuild_runtimes()
    assert encode_state(restarted.state) == encode_state(replica.state)
    return verdicts


async def test_mutated_records_are_applied_or_rejected_and_survive_a_restart(tmp_path):
    verdicts = []
    for seed in range(SEED_COUNT):
        try:
            verdicts += await run_history(seed, tmp_path / f"{seed}.sqlite")
        except Exception as error:
            error.add_note(f"seed {seed}")
            raise
        (tmp_path / f"{seed}.sqlite").unlink()
    assert min(verdicts.count(Verdict.APPLIED), verdicts.count(Verdict.INVALID)) > SEED_COUNT


@pytest.mark.parametrize("record", [records.BackupRecord("\ud800", 0.0), records.DeletionRecord("f", 2**64)])
def test_record_that_no_node_could_decode_is_refused_before_its_commit(record):
    with pytest.raises(InvalidRequestError, match=type(record).__name__):
        encode_record(record)
