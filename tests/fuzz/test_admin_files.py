"""Mutations of the files beside an admin file are read, or reported as damaged."""

import random
import zipfile
from pathlib import Path

import msgspec
import pytest

from fedkin.client.admin.missing_changes import LocalChanges
from fedkin.client.admin.saved_states import SavedState, SavedStates
from fedkin.migrations.client.legacy_logs import add_logged_changes, read_change_log
from fedkin.protocol.admin import ClientSummary
from fedkin.protocol.transfer import PhaseStatus
from tests.fuzz.test_parsers import MUTATION_COUNT, mutate_input

STATUS = PhaseStatus("cluster", "suspended", 1, "cluster-0-0-file", None, history_id="cluster-0-1")
CLIENTS = [ClientSummary("a", "1" * 64, 2, 2, 1.0, erased_sequence=1)]


@pytest.mark.parametrize("release", ["0.2.0", "0.3.0", "0.4.0"])
def test_mutated_change_log_is_read_or_reported(release, tmp_path):
    with zipfile.ZipFile(Path(__file__).parents[1] / "compatibility" / f"{release}.zip") as files:
        content = files.read("admin.changes.jsonl")
    origin_id = msgspec.json.decode(
        next(line for line in content.splitlines() if b'"federation":"float32"' in line)
    ).get("origin_id", "")
    generator, path = random.Random(0), tmp_path / "log"
    for _ in range(MUTATION_COUNT):
        path.write_bytes(mutate_input(generator, content))
        log = read_change_log(path, "float32", origin_id)
        add_logged_changes(changes := LocalChanges(), [log], (), STATUS, CLIENTS, 1000)
        assert log.entries or changes.warnings


def test_mutated_saved_state_is_read_or_reported(tmp_path, caplog):
    states, generator = SavedStates(tmp_path), random.Random(0)
    states.save_state(SavedState.from_clients(1000, "f", STATUS, CLIENTS))
    (path,) = tmp_path.glob("*.json")
    content = path.read_bytes()
    for _ in range(MUTATION_COUNT):
        caplog.clear()
        path.write_bytes(mutate_input(generator, content))
        if state := states.load_state("f", "", STATUS.history_id):
            state.create_changes(CLIENTS)
            state.find_rollback(STATUS, CLIENTS)
        assert state or "cannot read" in caplog.text
