"""The change logs of releases 0.2.0 to 0.4.0."""

import json

import pytest

from fedkin.client.admin.missing_changes import LocalChanges, compute_missing_changes
from fedkin.migrations.client.legacy_logs import add_logged_changes, read_change_log
from fedkin.protocol.admin import ClientSummary, RestoreReport
from fedkin.protocol.archive import TakeOverPlan
from fedkin.protocol.errors import ConfigurationError
from fedkin.protocol.transfer import PhaseStatus


def find_missing_changes(logs, status, clients, accepted_branch_ids=()):
    """The backup is from the time 1000."""
    add_logged_changes(local := LocalChanges(), logs, accepted_branch_ids, status, clients, 1000)
    return compute_missing_changes(
        status, RestoreReport(1, 1000, []), clients, TakeOverPlan("no_chain"), local
    )


def test_log_of_release_0_2_0_does_not_undo_a_rotation_that_the_backup_has(tmp_path):
    changes = [
        (900, "enroll", {"other": "1", "slow-clock": "1", "later": "1", "readmitted": "1", "revoked": "1"}),
        (910, "set_credentials", {"other": "2", "slow-clock": "2", "revoked": None}),
        (920, "erase", {"readmitted": None}),
        (930, "set_credentials", {"readmitted": "2"}),
        (1100, "set_credentials", {"later": "2"}),
    ]
    lines = [
        json.dumps(
            {
                "format_version": 1,
                "time_s": time_s,
                "federation": "f",
                "action": action,
                "token_hashes": hashes,
            }
        )
        for time_s, action, hashes in changes
    ]
    (path := tmp_path / "log").write_text("\r\n".join(lines), "utf-8-sig")
    restored = {"other": "3", "slow-clock": "1", "later": "1", "readmitted": "2", "revoked": "1"}
    clients = [ClientSummary(client_id, token_hash, 1, 1, 1.0) for client_id, token_hash in restored.items()]
    status = PhaseStatus("cluster", "suspended", 1, "source", None)
    missing = find_missing_changes([read_change_log(path, "f", "")], status, clients)
    assert (missing.token_hashes, missing.revoked_ids) == ({"slow-clock": "2", "later": "2"}, ["revoked"])
    assert missing.erased_ids == missing.local.warnings == []


def write_log(path, changes):
    """Each change has a time, an action, and the client a's token hash, or is an entry of release 0.3.0."""
    entries = [
        change
        if isinstance(change, dict)
        else {"format_version": 1, "time_s": change[0], "action": change[1], "token_hashes": {"a": change[2]}}
        for change in changes
    ]
    path.write_text("\n".join(json.dumps(entry | {"federation": "f"}) for entry in entries))
    return path


def create_reported_entry(time_s, state, origin_id="", event="state", history_id="cluster-0-0"):
    entry = {"format_version": 2, "time_s": time_s, "origin_id": origin_id, "event": event}
    return entry | {"credentials": {"a": state}, "history_id": history_id}


def create_client(token_hash, erased_sequence=0):
    return ClientSummary("a", token_hash, 2, 2, 1.0, 0, 1, erased_sequence=erased_sequence)


def read_logs(tmp_path, logs, client, origin_id="", accepted_branch_ids=()):
    logs = [
        read_change_log(write_log(tmp_path / str(index), changes), "f", origin_id)
        for index, changes in enumerate(logs)
    ]
    status = PhaseStatus("new", "suspended", 1, "cluster-0-0-file", None, origin_id=origin_id)
    return find_missing_changes(logs, status, [client], accepted_branch_ids)


def compare_logs(tmp_path, logs, client, *arguments):
    """Return the client's token after the resume, whether it is erased, and whether there is a warning."""
    missing = read_logs(tmp_path, logs, client, *arguments)
    token_hash = None if missing.revoked_ids else missing.token_hashes.get("a", client.token_hash)
    return token_hash, bool(missing.erased_ids), bool(missing.local.warnings)


ENROLLMENT = 100, "enroll", "1"
CASES = {
    "erasure after the backup's token": (
        [[ENROLLMENT, (1100, "erase", None)]],
        create_client("1"),
        (None, True, False),
    ),
    "second log that precedes the backup's token": (
        [[ENROLLMENT, (990, "set_credentials", "3")], [(970, "set_credentials", "2"), (980, "erase", None)]],
        create_client("3", 1),
        ("3", False, False),
    ),
    "the same in one file, as 0.3.0 merged it": (
        [[ENROLLMENT, (990, "set_credentials", "3"), (970, "set_credentials", "2"), (980, "erase", None)]],
        create_client("3", 1),
        ("3", False, False),
    ),
    "erasure that the backup has": (
        [[ENROLLMENT, (970, "erase", None), (980, "set_credentials", "2"), (990, "set_credentials", None)]],
        create_client(None, 1),
        (None, False, False),
    ),
    "second log whose order is unknown": (
        [[ENROLLMENT], [(1100, "erase", None)]],
        create_client("1"),
        (None, False, True),
    ),
    "readmission whose order is unknown": (
        [[ENROLLMENT, (200, "set_credentials", None), (1100, "set_credentials", "2")]],
        create_client(None),
        (None, False, True),
    ),
    "log of two federations": (
        [[ENROLLMENT, (200, "enroll", "staging"), (1100, "erase", None)]],
        create_client("1"),
        (None, False, True),
    ),
    "revocation that a cluster reported later": (
        [[ENROLLMENT, (1100, "set_credentials", "2"), create_reported_entry(1200, [0, 3, None, 0])]],
        create_client("1"),
        (None, False, False),
    ),
}


@pytest.mark.parametrize("case", CASES)
def test_changes_of_release_0_2_0_are_repeated_only_if_their_order_is_proven(case, tmp_path):
    logs, client, expected = CASES[case]
    assert compare_logs(tmp_path, logs, client) == expected


def test_changes_of_an_old_workstation_are_not_ignored(tmp_path):
    changes = [create_reported_entry(900, [5, 1, "1", 0], "origin"), (1100, "erase", None)]
    assert compare_logs(tmp_path, [changes], create_client("1"), "origin") == (None, False, True)


def list_changes_with_a_repeated_erasure(erased_time_ms):
    """A resume at the time 2000 has logged `erased_time_ms`. The erasure of release 0.2.0 gets 500,250."""
    changes = [(100, "enroll", "1"), (500.25, "erase", None), (600, "set_credentials", "2")]
    return [*changes, create_reported_entry(2000, [600_000, 4, "2", erased_time_ms])]


@pytest.mark.parametrize(
    ("client", "erased_time_ms", "is_erased"),
    [
        (create_client("2", erased_sequence=1), 500_250, False),
        (create_client("2", erased_sequence=1), 1_500_000, True),
        (create_client("1", erased_sequence=1), 500_250, True),
        (create_client("1"), 500_250, True),
        (create_client("unlogged"), 500_250, True),
    ],
)
def test_erasure_of_release_0_2_0_is_not_repeated_on_a_backup_that_has_it(
    client, erased_time_ms, is_erased, tmp_path
):
    changes = list_changes_with_a_repeated_erasure(erased_time_ms)
    assert compare_logs(tmp_path, [changes], client) == ("2", is_erased, False)


def test_deleted_rehearsal_of_release_0_3_0_is_not_repeated(tmp_path):
    changes = [
        create_reported_entry(500, [400, 3, None, 400], history_id="cluster-0-7.300"),
        create_reported_entry(600, [400, 3, None, 400], event="delete", history_id="cluster-0-7.300"),
        create_reported_entry(900, [0, 1, "1", 0], history_id="cluster-0-9.800"),
    ]
    assert compare_logs(tmp_path, [changes], create_client("1")) == ("1", False, True)


def create_copy_entry(time_s, state, event="state"):
    entry = create_reported_entry(time_s, state, "origin", event, "other-0-5")
    return entry | {"format_version": 3, "branches": [["cluster", True], ["other-0-5", False]]}


@pytest.mark.parametrize(
    ("state", "accepted_ids", "expected"),
    [
        ([9, 2, "2", 0], [], ("1", False, True)),
        ([9, 2, "2", 0], ["other-0-5"], ("2", False, False)),
        ([9, 3, None, 9], [], (None, False, True)),
        ([9, 3, None, 9], ["other-0-5"], (None, True, False)),
    ],
)
def test_another_branch_only_revokes_until_it_is_accepted(state, accepted_ids, expected, tmp_path):
    assert (
        compare_logs(tmp_path, [[create_copy_entry(1100, state)]], create_client("1"), "origin", accepted_ids)
        == expected
    )


def test_unknown_branch_is_refused(tmp_path):
    with pytest.raises(ConfigurationError, match="has the branch 'typo'"):
        read_logs(tmp_path, [[ENROLLMENT]], create_client("1"), "", ["typo"])


def test_erasure_in_copies_of_the_disks_needs_its_branch_accepted(tmp_path):
    logs = [[create_reported_entry(1100, [9, 3, None, 9], "origin", history_id="cluster-1-0.5")]]
    assert compare_logs(tmp_path, logs, create_client("1"), "origin") == (None, False, True)
    assert compare_logs(tmp_path, logs, create_client("1"), "origin", ["cluster"]) == (None, True, False)


def test_dismissed_erasure_is_only_a_revocation(tmp_path):
    entry = create_reported_entry(1100, [9, 3, None, 9])
    logs = [[entry, entry | {"format_version": 3, "dismissed_erasures": [["a", 9]]}]]
    assert compare_logs(tmp_path, logs, create_client("1")) == (None, False, False)


def test_deletion_move_and_damage_are_reported(tmp_path):
    state = [0, 1, "1", 0]
    logs = [
        [create_reported_entry(1100, state, "origin", "delete"), {}, create_copy_entry(1200, state, "move")]
    ]
    missing = read_logs(tmp_path, logs, create_client("1"), "origin")
    assert missing.is_deleted and missing.unknown_cause
    assert missing.local.warnings == [
        "the copy other-0-5 was moved to another cluster",
        f"line 2 of {tmp_path / '0'} is damaged",
    ]
