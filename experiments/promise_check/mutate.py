"""Plants one fault for each check into saved histories. The exit status is 1 if a check misses its fault."""

import argparse
import copy
import sys
from pathlib import Path

from experiments.promise_check.check import check_history, list_histories
from experiments.promise_check.history import load_events, load_faults

CANDIDATE_COUNT = 6
OTHER_DIGEST = "0" * 64


def select(kind=None, tag=None, status=200, has_field="kind", client=""):
    return lambda event, faults: (
        kind in (None, event["kind"])
        and tag in (None, event.get("tag"))
        and status in (..., event.get("status"))
        and event.get(has_field)
        and event.get("client", "").startswith(client)
    )


def select_isolated(is_selected, delay_s=0):
    return lambda event, faults: (
        is_selected(event, faults)
        and any(
            event["endpoint"] in fault.isolated_nodes
            and fault.injected_s + delay_s
            < event["start"]
            < event["end"]
            < fault.healing_s - 6 * (not delay_s)
            for fault in faults
        )
    )


def update(*path, **fields):
    """Return a mutation that sets `fields` in the dictionary at `path`."""

    def update_fields(event, events):
        for key in path:
            event = event[key]
        event.update(fields)

    return update_fields


def drop_neighbor(event, events):
    lineage = event["model"]["lineage"]
    remaining_weight = 1 - lineage.pop()["weight"]
    for entry in lineage:
        entry["weight"] /= remaining_weight


def drop_all_neighbors(event, events):
    event["model"]["lineage"] = [event["model"]["lineage"][0] | {"weight": 1.0}]


def add_second_version(event, events):
    events.append(copy.deepcopy(event))
    events[-1]["model"]["version"] += 1


def add_input_of(kind):
    def add_input(event, events):
        client = next((each["client"] for each in events if select(kind, status=...)(each, [])), "")
        event["model"]["lineage"][-1].update(client_id=client, sequence=1)

    return add_input


def rename_neighbors(event, events):
    for entry in event["model"]["lineage"][1:]:
        entry["client_id"] += "-other"


def delay_response(delay_s):
    return lambda event, events: event.update(end=event["end"] + delay_s)


def expire_early(event, events):
    events[0] = events[0] | {"upload_retention_s": 86_400}


def apply_twice(event, events):
    events.append(event | {"number": 10**9})


def refuse_call(event, events):
    event.update(error="UploadRefusedError")


SYNC, PROBE = select("sync", client="writer"), select("sync", "probe")
READ, FINAL_MODEL = select("model", "follow_up"), select("model", "final", client="writer")
DOWNLOAD, REQUEST = (
    select("download", "final", client="writer"),
    select("request", None, None, "has_parameters"),
)
CALL, ERROR = select("call", status=None, has_field="sequence"), select(status=503)
ISOLATED_UPLOAD = select_isolated(select("sync", status=503))
RECEIPT = {"client_id": "writer-0", "sequence": 1, "round_id": 1, "digest": OTHER_DIGEST}

MUTATIONS = {
    "1 a receipt names the upload": (SYNC, update("receipt", digest=OTHER_DIGEST)),
    "1 an acknowledgement has a round id": (SYNC, update(receipt=None)),
    "1 round ids follow real time": (PROBE, update("receipt", round_id=1)),
    "2 a committed upload is returned": (select("download", "follow_up"), update(status=404, received=None)),
    "2 a returned sync is read back": (select("download"), update(status=404)),
    "2 every client has a model at the end": (FINAL_MODEL, update(status=404)),
    "2 lineages are read back at the end": (select("lineage", "final"), update(status=410)),
    "2 only old and unused uploads expire": (select("download", "final", 410, client="writer"), expire_early),
    "2 read back at the end": (DOWNLOAD, update(received=OTHER_DIGEST)),
    "3 a call is applied at most once": (select("download"), apply_twice),
    "3 a later retry gets 200": (select("upload", "follow_up"), update(status=409)),
    "3 a later retry gets 409": (select("upload", "follow_up", 409), update(status=200)),
    "3 applied after a disconnect": (select("download", "after_disconnect"), update(received=None)),
    "3 built on the newest upload": (FINAL_MODEL, update("model", "lineage", 0, sequence=1)),
    "3 one round id and digest per upload": (select("upload", "follow_up"), update("receipt", round_id=1)),
    "4 a restore raises every version": (FINAL_MODEL, update("model", version=1)),
    "4 one digest and lineage per version": (READ, update("model", digest=OTHER_DIGEST)),
    "4 status is current": (select("status", "follow_up"), update("state", version=0)),
    "4 the library's version never falls": (CALL, update(version=0)),
    "4 the version is current": (READ, update("model", version=0)),
    "5 an input was sent before it was listed": (SYNC, update("model", "lineage", -1, sequence=10**6)),
    "5 the bytes have the digest": (SYNC, update(received=OTHER_DIGEST)),
    "5 the lineage reproduces every bit": (select(has_field="reproduced"), update(reproduced=OTHER_DIGEST)),
    "5 the own upload leads, and no client repeats": (SYNC, update("model", "lineage", 0, client_id="other")),
    "5 weights are positive with sum 1": (SYNC, update("model", "lineage", 0, weight=2.0)),
    "6 a call with the default timeout succeeds with a quorum": (
        select("call", status=None, has_field="has_default_timeout"),
        update(error="UnavailableError"),
    ),
    "6 a healthy node in a healthy majority answers": (PROBE, update(status=503, code="unavailable")),
    "6 a refused call is not applied": (CALL, refuse_call),
    "6 a refused upload does not exist": (select("download", "final", 404), update(status=200)),
    "6 an answer within 5 s without a quorum": (ISOLATED_UPLOAD, delay_response(5.1)),
    "6 an applied upload was not refused": (PROBE, update(code="upload_refused")),
    "6 no receipt without a quorum": (ISOLATED_UPLOAD, update(receipt=RECEIPT)),
    "6 requests succeed with a quorum": (select("completion"), update(status=503)),
    "7 a conflict needs a higher min_version": (select("model", "follow_up", 409), update(number=1)),
    "7 a read without a quorum is stale or refused": (
        select_isolated(select("model", has_field="is_stale")),
        update("headers", **{"Fedkin-Stale": "false"}),
    ),
    "7 at least min_version": (READ, update(number=2**62)),
    "7 stale only during a fault": (READ, update(is_stale=True)),
    "7 stale only with min_version": (SYNC, update(is_stale=True)),
    "7 stale reads end after 60 s": (
        select_isolated(select("model", status=503), delay_s=60),
        update("headers", **{"Fedkin-Stale": "true"}),
    ),
    "8 a body holds the parameters alone": (REQUEST, update(other_keys=["__metadata__"])),
    "8 connections go to nodes": (select("connection", status=None), update(address=["192.0.2.1", 443])),
    "8 only documented headers": (REQUEST, update("headers", loss="0.3")),
    "8 only documented routes": (REQUEST, update(line="POST /telemetry HTTP/1.1")),
    "9 a model stays in its client's group": (SYNC, rename_neighbors),
    "9 a model without inputs is the initial one": (SYNC, update("model", lineage=[])),
    "9 the initial parameters never change": (select("initial"), update(received=OTHER_DIGEST)),
    "10 a client with alike neighbors keeps some": (SYNC, drop_all_neighbors),
    "10 a large group gives neighbor_count neighbors": (SYNC, drop_neighbor),
    "10 a new version has a new upload": (FINAL_MODEL, add_second_version),
    "10 the weights count every neighbor": (SYNC, drop_neighbor),
    "API 304 only for the stated ETag": (select(status=304), update(etag="other")),
    "API Retry-After if retryable": (ERROR, update(headers={})),
    "API a federation exists once it has served": (
        select("enroll", status=..., client="revoked"),
        update(status=404, message="federation 'f' does not exist"),
    ),
    "API errors are documented": (ERROR, update(status=500)),
    "API model headers": (SYNC, update("headers", **{"Fedkin-Version": "0"})),
    "API the library's errors are retryable": (CALL, update(error="AuthenticationError")),
    "a deleted name is not used again": (select("create", status=409), update(status=201)),
    "a valid token is accepted": (select("status", "new_token"), update(status=401)),
    "an erased upload is not returned": (
        select("download", "final", 410, client="revoked"),
        update(status=200),
    ),
    "an old token is rejected": (
        select("model", "old_token", 401),
        update(status=200, headers={"Fedkin-Stale": "true"}),
    ),
    "another party's token is rejected": (select("status", "foreign", 401), update(status=200)),
    "current models exclude erased clients": (FINAL_MODEL, add_input_of("erase")),
    "new models exclude revoked clients": (SYNC, add_input_of("revoke")),
    "the restore report lists each lost upload": (select("restore_report"), update("result", clients=[])),
}


def is_detected(name, events, faults, baseline):
    """A response may repeat an earlier one or lie within a fault, so several are tried, one at a time."""
    is_selected, mutate_event = MUTATIONS[name]
    indexes = [index for index, event in enumerate(events) if index and is_selected(event, faults)]
    for index in indexes[:: -max(1, len(indexes) // CANDIDATE_COUNT)]:
        mutated = [*events[:index], copy.deepcopy(events[index]), *events[index + 1 :]]
        mutate_event(mutated[index], mutated)
        if len(check_history(mutated, faults).failures[name]) > len(baseline.failures[name]):
            return True
    return False


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directories", type=Path, nargs="+")
    results = {}
    for directory in parser.parse_args().directories:
        faults = load_faults(directory / "faults.jsonl")
        for events in map(load_events, list_histories(directory)):
            baseline = check_history(events, faults)
            for name in baseline.case_counts:
                results[name] = results.get(name) or is_detected(name, events, faults, baseline)
    for name in sorted(MUTATIONS):
        print({True: "detected", False: "MISSED  ", None: "no case "}[results.get(name)], name)
    sys.exit(not all(results.values()))


if __name__ == "__main__":
    main()
