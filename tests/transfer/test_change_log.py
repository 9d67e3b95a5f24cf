"""The entries that release 0.2.0 wrote have only the time of the administrator's machine."""

import json

from fedkin.client.admin.change_log import read_change_log
from fedkin.client.admin.missing_changes import find_missing_changes
from fedkin.protocol.admin import ClientSummary
from fedkin.protocol.transfer import PhaseStatus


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
    missing = find_missing_changes(read_change_log(path, "f", ""), status, clients, 1000)
    assert (missing.token_hashes, missing.revoked_ids) == ({"slow-clock": "2", "later": "2"}, ["revoked"])
    assert missing.erased_ids == missing.unknown_causes == []
