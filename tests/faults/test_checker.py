"""The checker accepts a correct history, and names the right promise for each way to break it."""

from collections.abc import Callable
from pathlib import Path

import pytest
from msgspec.structs import replace

from faults.checker import INVARIANTS, check_history
from faults.history import (
    Completion,
    CredentialChange,
    DurabilityEvent,
    Event,
    FaultEvent,
    Fingerprint,
    Header,
    History,
    HistoryWriter,
    Incident,
    LibraryCall,
    Operation,
    load_history,
)
from faults.report import create_report
from faults.timing import TIMING_INVARIANTS, check_timing
from fedkin import ConfigurationError
from fedkin.protocol.messages import ClientStatus, FragmentReport, LineageEntry, ModelInfo, Receipt
from tests.faults.weights import add_neighbor_count

HEADER = Header(
    federation="test",
    node_count=3,
    initial_digest="initial",
    upload_retention_s=100,
    history_retention_s=1000,
)
UPLOADS = {"a1": 1.0, "b1": 2.0, "a2": 4.0, "a3": 8.0, "b2": 16.0}
"""The projection of each upload, by its digest: the client id and the sequence."""


def create_receipt(digest: str) -> Receipt:
    return Receipt(digest[0], int(digest[1]), list(UPLOADS).index(digest) + 1, digest)


def create_entry(digest: str, weight: float) -> LineageEntry:
    receipt = create_receipt(digest)
    return LineageEntry(receipt.client_id, receipt.sequence, receipt.round_id, digest, weight)


def create_lineage(**weights: float) -> list[LineageEntry]:
    return list(map(create_entry, weights, add_neighbor_count(list(weights.values()))))


def create_model(version: int, *digests: str) -> dict[str, object]:
    lineage = create_lineage(**dict.fromkeys(digests, 1 / len(digests)))
    name = "+".join(digests)
    projection = sum(UPLOADS[digest] for digest in digests) / len(digests)
    return {
        "model": ModelInfo(digests[0][0], version, name, lineage),
        "received": Fingerprint(name, projection, 1),
    }


def create_operation(kind: str, time_s: float = 10, client_id: str = "a", **fields: object) -> Operation:
    return Operation(
        kind=kind, client_id=client_id, node_index=0, start_s=time_s, end_s=time_s + 0.5, **fields
    )


def create_upload(digest: str, time_s: float = 10, **fields: object) -> Operation:
    defaults = {"sent": Fingerprint(digest, UPLOADS[digest], 1), "sequence": int(digest[1])}
    if "error" not in fields:
        defaults["receipt"] = create_receipt(digest)
    return create_operation("sync" if "model" in fields else "upload", time_s, digest[0], **defaults | fields)


def create_refusal(start_s: float, end_s: float, node_index: int = 2, error: str = "upload_refused") -> Event:
    return replace(create_upload("a3", start_s, error=error), end_s=end_s, node_index=node_index)


def create_outage(start_s: float, end_s: float, name: str = "kill") -> FaultEvent:
    times = {"start_s": start_s, "injected_s": start_s, "healing_s": end_s, "recovered_s": end_s}
    return FaultEvent(names=[name], node_indexes=[0, 1], has_quorum=False, **times)


def create_completion(start_s: float, end_s: float, **fields: object) -> Completion:
    return Completion(client_id="a", source="library", start_s=start_s, end_s=end_s, **fields)


def create_call(start_s: float, end_s: float, **fields: object) -> LibraryCall:
    return LibraryCall(client_id="a", start_s=start_s, end_s=end_s, **fields)


def create_change(kind: str, client_id: str = "b") -> CredentialChange:
    return CredentialChange(kind=kind, client_id=client_id, start_s=5, end_s=6)


def read_changed_model(change: Callable[[ModelInfo], ModelInfo]) -> list[Event]:
    """Return a correct upload, and a first read of its model that `change` has altered."""
    fields = create_model(3, "a3", "b1")
    return [
        create_upload("a3", 8),
        create_operation("get_model", **fields | {"model": change(fields["model"])}),
    ]


def create_conflict_below(sequences: range, time_s: float = 9, error: str = "outcome_unknown") -> list[Event]:
    """Return a conflict for sequence 10, and uploads of `sequences` at `time_s` that end with `error`."""
    return [
        create_upload("a3", sequence=10, error="sequence_conflict"),
        *(create_upload("a3", time_s, sequence=each, error=error) for each in sequences),
    ]


def create_conflict_after(sequences: list[int]) -> list[Event]:
    """Return acknowledged uploads of `sequences`, one at a time, and then a conflict for sequence 10."""
    return [
        *(
            create_upload("a3", round_id, sequence=each, receipt=Receipt("a", each, round_id, "a3"))
            for round_id, each in enumerate(sequences, 10)
        ),
        create_upload("a3", 10 + len(sequences), sequence=10, error="sequence_conflict"),
    ]


def create_disk_outage(*intervals_s: list[tuple[float, float]]) -> FaultEvent:
    return replace(create_outage(9, 20, "fill_disk_reserve"), free_space_intervals_s=list(intervals_s))


VERSION_1, VERSION_2 = create_model(1, "a1"), create_model(2, "a2", "b1")
OTHER_BYTES = Fingerprint("other", 0, 1)
CORRECT_EVENTS = [
    create_upload("a1", 1, **VERSION_1),
    create_upload("b1", 2),
    create_upload("a2", 3, **VERSION_2),
    create_completion(3, 3.5, version=2),
]
PERMITTED_EVENTS: dict[str, list[Event]] = {
    "retry of an old upload": [create_upload("a1", **VERSION_2)],
    "conflict": [create_upload("a2", sent=OTHER_BYTES, error="sequence_conflict")],
    "conflict in a closed gap": create_conflict_below(range(11, 138)),
    "conflict below 64 acknowledged ranges": create_conflict_after([*range(11, 138, 2), *range(12, 138, 2)]),
    "stale read at min_version": [
        create_upload("a3", 8),
        create_operation("get_model", version=2, is_stale=True, **VERSION_2),
    ],
    "stale read below a version that the library may have dropped": [
        create_upload("a3", 8, is_proxied=True, **create_model(3, "a3", "b1")),
        create_operation("get_model", version=2, is_stale=True, **VERSION_2),
    ],
    "rejected old token": [
        create_change("rotate"),
        create_upload("b2", error="authentication_failed", has_old_token=True),
    ],
    "input of a rotated client": [
        create_change("rotate"),
        create_upload("a3", **create_model(3, "a3", "b1")),
    ],
    "older model with an input of a revoked client": [
        create_change("revoke"),
        create_operation("get_model", **VERSION_2),
    ],
    "second version after an erasure": [
        create_change("erase"),
        create_operation("get_model", **create_model(3, "a2")),
        create_operation("get_lineage", 11, version=2, **VERSION_2),
        create_operation("get_upload", client_id="b", sequence=1, error="expired"),
    ],
    "higher versions after a restore": [
        create_outage(5, 9, "restart_from_copies"),
        create_operation("get_model", **create_model(1000, "a2", "b1")),
        create_operation("get_model", client_id="c", model=ModelInfo("c", 1000, "initial", [])),
    ],
    "read concurrent with a sync": [create_operation("get_model", 3.2, **VERSION_1)],
    "unknown outcome, refusal, commit": [
        create_upload("a3", 8, error="outcome_unknown"),
        create_upload("a3", 9, error="upload_refused"),
        create_operation("get_model", **create_model(3, "a3", "b1")),
    ],
    "pending model": [
        create_upload("a3", 8, error="model_pending", receipt=create_receipt("a3")),
        create_operation("get_model", **create_model(3, "a3", "b1")),
    ],
    "expiry of a displaced upload": [create_operation("get_upload", 200, sequence=1, error="expired")],
    "hedged read that ends after the successful one": [
        create_operation("get_upload", sequence=2, received=Fingerprint("a2", 4, 1), is_final=True),
        create_operation("get_upload", 10.1, sequence=2, error="no_response", is_final=True),
    ],
    "replayed receipt without a quorum": [create_outage(9, 20), create_upload("a2")],
    "upload after the nodes have freed space": [
        create_disk_outage([(9.5, 20)], [(10.1, 10.2)], []),
        create_upload("a3"),
    ],
    "refusal within 5 s": [create_outage(9, 20), create_refusal(10, 14.9)],
    "refusal within 5 s of the loss of the quorum": [create_outage(9, 20), create_refusal(5, 13.9)],
    "quorum restored within 5 s": [create_outage(9, 20), create_refusal(15.1, 25)],
    "paused node": [create_outage(9, 20, "pause"), create_refusal(10, 20, node_index=0)],
    "long sync during an outage": [create_outage(9, 200), create_completion(10, 201, version=3)],
}
BROKEN_EVENTS: dict[str, list[Event]] = {
    "saved: no round id": [create_upload("a3", receipt=replace(create_receipt("a3"), round_id=0))],
    "saved: pending model without a receipt": [create_upload("a3", error="model_pending")],
    "saved: lost upload of a pending model": [
        create_upload("a3", 8, error="model_pending", receipt=create_receipt("a3")),
        create_operation("get_upload", sequence=3, error="not_found"),
    ],
    "saved: lost upload": [create_operation("get_upload", sequence=2, error="not_found")],
    "saved: other bytes": [create_operation("get_upload", sequence=2, received=OTHER_BYTES)],
    "saved: lost sequence": [create_operation("get_status", status=ClientStatus("a", 1, 2))],
    "any_minority: unreadable": [
        create_operation("get_upload", sequence=2, error="unavailable", is_final=True)
    ],
    "any_minority: too few fragments": [
        DurabilityEvent(
            time_s=9,
            upload_count=1,
            failures=[FragmentReport(1, "test", create_receipt("a1"), 2, [0, 1], True, False)],
        )
    ],
    "retention: young upload": [create_operation("get_upload", 50, sequence=1, error="expired")],
    "retention: young receipt": [create_upload("a1", 500, error="expired")],
    "retention: latest upload": [create_operation("get_upload", 200, sequence=2, error="expired")],
    "retention: current input": [
        create_upload("b1", 150, sequence=2, error="outcome_unknown"),
        create_operation("get_model", 199, is_final=True, **VERSION_2),
        create_operation("get_upload", 200, "b", sequence=1, error="expired", is_final=True),
    ],
    "exactly_once: second round id": [create_upload("a2", receipt=replace(create_receipt("a2"), round_id=9))],
    "exactly_once: conflict accepted": [create_upload("a2", sent=OTHER_BYTES)],
    "exactly_once: false conflict": [create_upload("a2", error="sequence_conflict")],
    "exactly_once: conflict below too few gaps": create_conflict_below(range(11, 137)),
    "exactly_once: conflict before the gaps": create_conflict_below(range(11, 138), 20),
    "exactly_once: conflict below refusals": create_conflict_below(range(11, 138), error="upload_refused"),
    "exactly_once: conflict below adjacent sequences": create_conflict_after([*range(11, 150)]),
    "exactly_once: conflict below gaps that were filled in turn": create_conflict_after(
        [each for sequence in range(11, 150, 2) for each in (sequence + 1, sequence)]
    ),
    "exactly_once: displaced upload": [
        create_upload("b2", 4, **create_model(1, "b2")),
        create_operation("get_model", client_id="b", version=0, is_stale=True, **create_model(2, "b1")),
    ],
    "never_backward: lower version": [create_operation("get_status", status=ClientStatus("a", 2, 1))],
    "never_backward: reused version": [create_operation("get_model", **create_model(2, "a2"))],
    "never_backward: lost version": [create_operation("get_lineage", version=2, error="not_found")],
    "never_backward: library": [create_completion(9, 10, version=1)],
    "never_backward: stale read": [create_operation("get_model", version=1, is_stale=True, **VERSION_1)],
    "never_backward: the library's get_model": [create_call(9, 10, version=1)],
    "lineage: other payload": read_changed_model(lambda model: replace(model, digest="other")),
    "lineage: other weights": read_changed_model(
        lambda model: replace(model, lineage=create_lineage(a3=0.501, b1=0.499))
    ),
    "lineage: other reference blend": [create_operation("get_model", reference_digest="other", **VERSION_2)],
    "lineage: error above the rounding": [
        create_operation("get_model", **VERSION_2 | {"received": Fingerprint("a2+b1", 3.5, 1, 0.1)})
    ],
    "no_global_model: changed initial model": [create_operation("get_initial_model", received=OTHER_BYTES)],
    "lineage: unlisted input": read_changed_model(
        lambda model: replace(model, version=4, lineage=create_lineage(a3=0.5))
    ),
    "lineage: input from the future": [
        create_operation("get_model", **create_model(3, "a3", "b1")),
        create_upload("a3", 20),
    ],
    "refusal: blended": [
        create_upload("a3", 8, error="upload_refused"),
        create_operation("get_model", **create_model(3, "a3", "b1")),
    ],
    "refusal: stored": [
        create_upload("a3", 8, error="overloaded"),
        create_operation("get_upload", sequence=3, received=Fingerprint("a3", 8, 1)),
    ],
    "refusal: counted": [
        create_upload("a3", 8, error="upload_refused"),
        create_operation("get_status", status=ClientStatus("a", 3, 2)),
    ],
    "refusal: acknowledged without a quorum": [create_outage(9, 20), create_upload("a3")],
    "refusal: acknowledged before the nodes have freed space": [
        create_disk_outage(*[[(15, 20)]] * 3),
        create_upload("a3"),
    ],
    "refusal: acknowledged after the freed space was used": [
        create_disk_outage(*[[(9.5, 9.9)]] * 3),
        create_upload("a3"),
    ],
    "refusal: acknowledged with free space on a minority": [
        create_disk_outage([(9.5, 20)], [], []),
        create_upload("a3"),
    ],
    "refusal: late": [create_outage(9, 20), create_refusal(10, 15.1)],
    "refusal: late for a waiting upload": [create_outage(9, 20), create_refusal(8, 14.1)],
    "refusal: unanswered": [create_outage(9, 20), create_refusal(10, 25, error="no_response")],
    "refusal: late on a node whose etcd is paused": [
        create_outage(9, 20, "pause_etcd"),
        create_refusal(10, 15.1, node_index=0),
    ],
    "availability: stall": [create_completion(10, 100, version=3)],
    "availability: failed sync": [create_completion(10, 11, error="upload_refused")],
    "availability: sync that fails for good in an outage": [
        create_outage(9, 20),
        create_completion(10, 11, error="upload_refused"),
    ],
    "availability: stall until the last node has recovered": [
        replace(create_outage(9, 20), recovered_s=100, ready_times_s=[21, 100, 21]),
        create_completion(10, 100, version=3),
    ],
    "availability: the library's error is final": [create_call(9, 10, error="conflict", is_retryable=False)],
    "availability: an admin's conflict after the restore": [
        create_outage(5, 8, "restart_from_copies"),
        create_call(9, 10, error="conflict", is_retryable=False, is_admin=True),
    ],
    "availability: the library raises early, and its repetition succeeds": [
        create_call(10, 10.1, error="unavailable"),
        create_completion(10, 10.3, version=3),
    ],
    "availability: valid token rejected": [create_operation("get_model", error="authentication_failed")],
    "availability: internal error": [create_operation("get_model", error="internal_error")],
    "availability: incident": [Incident(time_s=9, message="node 1 exited by itself")],
    "older_reads: no min_version": [create_operation("get_model", is_stale=True, **VERSION_2)],
    "older_reads: below min_version": [create_operation("get_model", version=3, is_stale=True, **VERSION_2)],
    "older_reads: not labeled": [create_upload("a3", 8), create_operation("get_model", **VERSION_2)],
    "only_parameters: header": [create_upload("a3", extra_fields=("sample-count",))],
    "no_global_model: changed initial parameters": [
        create_operation("get_model", 0, model=ModelInfo("a", 0, "average", []))
    ],
    "no_global_model: a version without inputs or a restore": [
        create_operation("get_model", client_id="c", model=ModelInfo("c", 1000, "initial", []))
    ],
    "no_global_model: another client's model": [create_operation("get_model", client_id="c", **VERSION_2)],
    "complete_models: omitted input": read_changed_model(
        lambda model: replace(model, lineage=[create_entry("a3", 0.5), create_entry("b1", 0.5)])
    ),
    "complete_models: no neighbor, although b is in the group of a": [
        create_upload("a3", **create_model(3, "a3"))
    ],
    "complete_models: second version of an upload": [create_operation("get_model", **create_model(3, "a2"))],
    "complete_models: second version after a revocation": [
        create_change("revoke"),
        create_operation("get_model", **create_model(3, "a2")),
    ],
    "complete_models: second version of an upload that followed the restore": [
        create_outage(0, 0.5, "restart_from_copies"),
        create_operation("get_model", **create_model(3, "a2", "b1")),
    ],
    "revocation: stale read with an old token": [
        create_change("rotate", "a"),
        create_operation("get_model", version=0, is_stale=True, has_old_token=True, **VERSION_2),
    ],
    "revocation: upload with an old token is applied": [
        create_change("rotate"),
        create_upload("b2", 8, error="outcome_unknown", has_old_token=True),
        create_upload("a3", **create_model(3, "a3", "b2")),
    ],
    "revocation: new model with a revoked input": [
        create_change("revoke"),
        create_upload("a3", **create_model(3, "a3", "b1")),
    ],
    "revocation: current model with an erased input": [
        create_change("erase"),
        create_operation("get_model", **VERSION_2),
    ],
    "revocation: erased upload is returned": [
        create_change("erase"),
        create_operation("get_upload", client_id="b", sequence=1, received=Fingerprint("b1", 2, 1)),
    ],
}
SLOW_RECOVERY = replace(create_outage(9, 20), recovered_s=60, ready_times_s=[21, 60, 22])
"""Nodes 0 and 2 are a ready majority at 22 s."""
MINORITY_FAULT = replace(create_outage(9, 20), node_indexes=[1], has_quorum=True)
TIMELY_EVENTS: dict[str, list[Event]] = {
    "call that fails in an outage": [SLOW_RECOVERY, create_call(9.5, 24.5, error="unavailable")],
    "sync that waits for a majority": [SLOW_RECOVERY, create_completion(10, 36, version=3)],
    "refusal before a majority is ready": [SLOW_RECOVERY, create_refusal(21.5, 21.6, node_index=0)],
    "refusal by the node that is still repairing": [SLOW_RECOVERY, create_refusal(50, 51, node_index=1)],
    "refusal by the failed node": [MINORITY_FAULT, create_refusal(10, 11, node_index=1)],
    "abandoned request": [create_upload("a3", error="no_response", is_abandoned=True)],
}
UNTIMELY_EVENTS: dict[str, list[Event]] = {
    "default_timeout: failed call": [MINORITY_FAULT, create_call(10, 25, error="unavailable")],
    "default_timeout: call that fails after the outage": [
        SLOW_RECOVERY,
        create_call(11, 26, error="unavailable"),
    ],
    "default_timeout: sync of 16 s": [create_completion(10, 26, version=3)],
    "default_timeout: sync that waits for the last node": [
        SLOW_RECOVERY,
        create_completion(10, 38, version=3),
    ],
    "healthy_nodes: refusal without a fault": [create_refusal(10, 11)],
    "healthy_nodes: no response": [create_refusal(10, 25, error="no_response")],
    "healthy_nodes: refusal while another node is down": [MINORITY_FAULT, create_refusal(10, 11)],
    "healthy_nodes: refusal while another node repairs": [SLOW_RECOVERY, create_refusal(30, 31)],
    "healthy_nodes: stale read": [create_operation("get_model", version=2, is_stale=True, **VERSION_2)],
}


@pytest.mark.parametrize("name", PERMITTED_EVENTS)
def test_permitted_history_has_no_violation(name: str) -> None:
    assert check_history(History(HEADER, CORRECT_EVENTS + PERMITTED_EVENTS[name])) == []


@pytest.mark.parametrize("name", BROKEN_EVENTS)
def test_broken_history_violates_exactly_its_promise(name: str) -> None:
    violations = check_history(History(HEADER, CORRECT_EVENTS + BROKEN_EVENTS[name]))
    assert {violation.promise for violation in violations} == {name.partition(":")[0]}


def test_every_invariant_has_a_broken_history() -> None:
    assert {name.partition(":")[0] for name in BROKEN_EVENTS} == set(INVARIANTS)
    assert {name.partition(":")[0] for name in UNTIMELY_EVENTS} == set(TIMING_INVARIANTS)


@pytest.mark.parametrize("name", TIMELY_EVENTS)
def test_timely_history_has_no_timing_violation(name: str) -> None:
    assert check_timing(History(HEADER, CORRECT_EVENTS + TIMELY_EVENTS[name])) == []


@pytest.mark.parametrize("name", UNTIMELY_EVENTS)
def test_untimely_history_fails_only_a_report_that_checks_timing(name: str) -> None:
    history = History(HEADER, CORRECT_EVENTS + UNTIMELY_EVENTS[name])
    assert set(create_report(history, checks_timing=True).violation_counts) == {name.partition(":")[0]}
    assert create_report(history).violations == []


def test_report_counts_syncs_above_the_target_without_the_time_of_outages() -> None:
    completions = [create_completion(10, 12.9), create_completion(20, 23.1), create_completion(29, 41)]
    events = [*CORRECT_EVENTS, create_outage(30, 40), *completions, create_completion(31, 43.1)]
    report = create_report(History(HEADER, events))
    assert (report.late_sync_count, report.faults["kill (no quorum)"].late_sync_count) == (2, 1)


def test_histories_of_several_machines_are_merged(tmp_path: Path) -> None:
    paths = {client_id: tmp_path / client_id for client_id in "ab"}
    for client_id, path in paths.items():
        with HistoryWriter(path, HEADER) as writer:
            for event in CORRECT_EVENTS:
                if event.client_id == client_id:
                    writer.write_event(event)
    assert check_history(load_history(paths.values())) == []
    assert [violation.promise for violation in check_history(load_history([paths["a"]]))] == ["lineage"]


def test_histories_of_different_federations_are_rejected(tmp_path: Path) -> None:
    for name in ("first", "second"):
        with HistoryWriter(tmp_path / name, replace(HEADER, federation=name)):
            pass
    with pytest.raises(ConfigurationError, match="2 distinct headers"):
        load_history(tmp_path.iterdir())


@pytest.mark.parametrize(("healing_s", "expected"), [(5.5, []), (7, ["revocation"])])
def test_change_must_not_complete_during_an_archive_outage(healing_s: float, expected: list[str]) -> None:
    outage = replace(create_outage(4, healing_s, "unmount_archive"), has_quorum=True)
    violations = check_history(History(HEADER, [outage, create_change("revoke")]))
    assert [violation.promise for violation in violations] == expected
