"""The checks of a history of record.py. They import nothing from fedkin."""

import bisect
import itertools
import math
import struct
from collections import defaultdict
from typing import NamedTuple

from experiments.promise_check.connection import RETRYABLE_STATUSES
from experiments.promise_check.history import DEFAULT_TIMEOUT_S, Checker
from experiments.promise_check.uploads import get_group

MAX_REFUSAL_S = 5
MAX_STALE_READ_S = 60
NEIGHBOR_COUNT = 32
COUNT_MODULUS = 2**9
REFUSAL_CODES = (
    "upload_refused",
    "unavailable",
    "overloaded",
    "rate_limited",
    "authentication_failed",
    "federation_moved",
)
CREDENTIAL_CHANGES = ("enroll", "rotate", "revoke", "erase")


class Commit(NamedTuple):
    round_id: int
    digest: str
    first_seen_s: float


def get_floor(observations, event):
    """Return the highest value that any response showed for the client before `event` was sent."""
    values = (value for time_s, value in observations[event["client"]] if time_s < event["start"])
    return max(values, default=0)


class HttpChecker(Checker):
    def __init__(self, events, faults):
        super().__init__(events, faults)
        self.counted_from_s = max((each.injected_s for each in faults if each.name == "upgrade"), default=0)
        """Release 0.2.0 wrote no neighbor count into its weights."""
        self.attempts, self.commits, self.models, self.revoked_at = defaultdict(list), {}, {}, {}
        self.sequences, self.versions = defaultdict(list), defaultdict(list)
        self.erasures = {}
        """By client, the start of the first request and the end of the acknowledged one."""
        self.final_reads = {}
        self.created_at = {
            event["client"]: event["start"]
            for event in reversed(self.events)
            if event["kind"] == "create" and "client" in event
        }

    def run_checks(self):
        for event in self.events:
            self.index_event(event)
        self.check_commits()
        self.check_versions()
        self.check_missing_federation()
        if self.final_reads:
            self.check_read_back()
        for event in self.events:
            if event["kind"] == "completion":
                self.check_completion(event)
            elif event["kind"] != "read_back":
                self.check_status_code(event)
                if not event.get("client", "deleted").startswith("deleted"):
                    self.check_response(event)
        return self

    def check_missing_federation(self):
        """The recorder skips an admin change that finds no federation. Right only before a restore."""
        events = [
            each
            for each in self.events
            if "cluster_index" in each and each.get("client", "").startswith("revoked")
        ]
        served_at = {}
        for event in sorted(events, key=lambda event: event["end"]):
            if event["status"] in (200, 201, 202, 204):
                served_at.setdefault(event["cluster_index"], event["end"])
        for event in events:
            if event["start"] > served_at.get(event["cluster_index"], math.inf):
                is_missing = event["status"] == 404 and "does not exist" in event["message"]
                is_missing = is_missing and event["message"].startswith("federation")
                self.expect("API a federation exists once it has served", not is_missing, event)

    def check_response(self, event):
        self.check_isolated_node(event)
        if "sent" in event:
            self.check_upload(event)
        if event["kind"] == "download" and event["status"] not in (401, *RETRYABLE_STATUSES):
            self.check_download(event)
        if event["kind"] == "initial" and event["status"] == 200:
            is_initial = event["received"] == self.header["initial_digest"]
            self.expect("9 the initial parameters never change", is_initial, event)
        if "is_stale" in event:
            self.check_freshness(event)
            self.check_model_response(event)
        if event["status"] == 304:
            self.check_unmodified(event)
        if state := event.get("state"):
            is_current = state["highest_sequence"] >= get_floor(self.sequences, event)
            is_current &= state["version"] >= get_floor(self.versions, event)
            self.expect("4 status is current", is_current, event)
        if event["kind"] == "model" and event["status"] == 409:
            is_higher = (event["number"] or 0) > get_floor(self.versions, event)
            self.expect("7 a conflict needs a higher min_version", is_higher, event)

    def find_faults(self, start_s, end_s):
        return [fault for fault in self.faults if fault.start_s < end_s and start_s < fault.recovered_s]

    def is_healthy(self, endpoint, start_s, end_s):
        """Whether the node and a majority were healthy throughout, and no federation was being moved."""
        return not any(
            endpoint in fault.failed_nodes or not fault.has_quorum or not fault.failed_nodes
            for fault in self.find_faults(start_s, end_s)
        )

    def is_federation_lost(self, event):
        """The federation of `deleted-N` has no backup, so a new cluster tells its client to wait."""
        lost_s = self.restore.injected_s if self.restore else -math.inf
        return self.created_at.get(event.get("client"), math.inf) < lost_s < event["end"]

    def find_earlier_commit(self, event):
        commit = self.commits.get((event["client"], event["number"]))
        return commit if commit and commit.first_seen_s < event["start"] else None

    def get_first_attempt_s(self, entry):
        attempts = self.attempts[entry["client_id"], entry["sequence"]]
        return min((each["start"] for each in attempts), default=0)

    def is_retention_over(self, event):
        age_s = event["end"] - self.get_first_attempt_s(
            {"client_id": event["client"], "sequence": event["number"]}
        )
        return event["status"] == 410 and age_s >= self.header["upload_retention_s"]

    def index_event(self, event):
        if event["kind"] == "read_back":
            self.final_reads = {}
        if event["kind"] == "completion" or event.get("client", "deleted").startswith("deleted"):
            return
        if event.get("tag") == "final" and event["status"] not in RETRYABLE_STATUSES:
            self.final_reads[event["kind"], event["client"], event["number"]] = event
        if "sent" in event:
            self.attempts[event["client"], event["number"]].append(event)
        if event["kind"] == "erase":
            start_s, end_s = self.erasures.get(event["client"], (math.inf, math.inf))
            end_s = min(end_s, event["end"]) if event["status"] == 200 else end_s
            self.erasures[event["client"]] = min(start_s, event["start"]), end_s
        if event["kind"] in ("revoke", "erase") and event["status"] in (200, 202, 204):
            self.revoked_at.setdefault(event["client"], event["end"])
        receipts = [event["receipt"]] if event.get("receipt") else []
        for entry in receipts + event.get("model", {}).get("lineage", []):
            key, identity = (entry["client_id"], entry["sequence"]), (entry["round_id"], entry["digest"])
            if key not in self.commits:
                self.commits[key] = Commit(*identity, event["end"])
                self.sequences[entry["client_id"]].append((event["end"], entry["sequence"]))
            self.expect("3 one round id and digest per upload", self.commits[key][:2] == identity, event)
        if model := event.get("model"):
            first = self.models.setdefault((model["client_id"], model["version"]), model)
            self.expect("4 one digest and lineage per version", first == model, event)
            self.versions[model["client_id"]].append((event["end"], model["version"]))

    def check_commits(self):
        times_s = [commit.first_seen_s for commit in self.commits.values()]
        highest_rounds = [0, *itertools.accumulate((item.round_id for item in self.commits.values()), max)]
        for key, (round_id, digest, end_s) in self.commits.items():
            sources = [
                each for each in self.attempts[key] if each["sent"] == digest and each["start"] < end_s
            ]
            self.expect("5 an input was sent before it was listed", sources, key)
            is_accepted = any(each.get("code") not in REFUSAL_CODES for each in sources)
            self.expect("6 an applied upload was not refused", is_accepted, key)
            start_s = min((each["start"] for each in sources), default=0)
            earlier_round_id = highest_rounds[bisect.bisect(times_s, start_s)]
            self.expect("1 round ids follow real time", round_id > earlier_round_id, key)

    def check_read_back(self):
        """Only the last read-back in the history counts."""
        pinned = {(client, max(each for _, each in values)) for client, values in self.sequences.items()}
        for (kind, _, _), event in self.final_reads.items():
            if kind == "model":
                self.expect("2 every client has a model at the end", event["status"] == 200, event)
                lineage = event.get("model", {}).get("lineage", [])
                pinned |= {(entry["client_id"], entry["sequence"]) for entry in lineage}
        for key, commit in self.commits.items():
            event = self.final_reads.get(("download", *key), {"status": None})
            if key[0] in self.erasures:
                if self.erasures[key[0]][1] < math.inf:
                    self.expect("an erased upload is not returned", event["status"] != 200, key)
            elif event["status"] == 410:
                is_allowed = key not in pinned and self.is_retention_over(event)
                self.expect("2 only old and unused uploads expire", is_allowed, event)
            else:
                self.expect("2 read back at the end", event.get("received") == commit.digest, key)
        for key, model in self.models.items():
            if model["lineage"] and not key[0].startswith("revoked"):
                is_kept = self.final_reads.get(("lineage", *key), {}).get("status") == 200
                self.expect("2 lineages are read back at the end", is_kept, key)

    def check_versions(self):
        # The first time at which a response showed each client's upload, by group.
        arrivals_s = defaultdict(list)
        for client, values in self.sequences.items():
            if not client.startswith("revoked"):
                bisect.insort(arrivals_s[get_group(client)], values[0][0])
        for (client, version), model in self.models.items():
            if not (lineage := model["lineage"]):
                is_first = version == 0 or self.restore or client in self.erasures
                is_initial = is_first and model["digest"] == self.header["initial_digest"]
                self.expect("9 a model without inputs is the initial one", is_initial, model)
                continue
            start_s = self.get_first_attempt_s(lineage[0])
            self.check_lineage(model, start_s, bisect.bisect(arrivals_s[get_group(client)], start_s) - 1)
            if earlier := self.models.get((client, version - 1), {}).get("lineage"):
                is_rebuilt = any(each["client_id"] in self.erasures for each in earlier)
                is_newer = lineage[0]["sequence"] > earlier[0]["sequence"]
                self.expect("10 a new version has a new upload", is_newer or is_rebuilt, model)

    def check_lineage(self, model, start_s, alike_count):
        """`alike_count` other clients of the group had a visible upload before the model's own was sent."""
        client, lineage = model["client_id"], model["lineage"]
        weights = [entry["weight"] for entry in lineage]
        self.expect(
            "5 weights are positive with sum 1", min(weights) > 0 and abs(sum(weights) - 1) < 1e-6, model
        )
        is_own = lineage[0]["client_id"] == client and len({each["client_id"] for each in lineage}) == len(
            lineage
        )
        self.expect("5 the own upload leads, and no client repeats", is_own, model)
        if start_s > self.counted_from_s:
            counts = {struct.unpack("<Q", struct.pack("<d", each))[0] % COUNT_MODULUS for each in weights}
            self.expect("10 the weights count every neighbor", counts == {len(lineage) - 1}, model)
        if alike_count >= 1.5 * NEIGHBOR_COUNT:
            # The count above comes from the node. Under fedamp the checker knows it by itself.
            if self.header["weighting_rule"] == "fedamp":
                is_complete = len(lineage) == 1 + NEIGHBOR_COUNT
                self.expect("10 a large group gives neighbor_count neighbors", is_complete, model)
            # A sole weight of 1.0 has the count 0, so the count cannot show the loss of all neighbors.
            if len(self.models.get((client, model["version"] - 1), {}).get("lineage", [])) > 4:
                self.expect("10 a client with alike neighbors keeps some", len(lineage) > 1, model)
            own_weight = sum(
                each["weight"] for each in lineage if get_group(each["client_id"]) == get_group(client)
            )
            self.expect("9 a model stays in its client's group", own_weight > 0.9, model)

    def check_unmodified(self, event):
        self.expect("API 304 only for the stated ETag", event["headers"]["ETag"] == event["etag"], event)
        if model := self.models.get((event["client"], int(event["headers"]["Fedkin-Version"]))):
            is_stale = event["headers"]["Fedkin-Stale"] == "true"
            self.check_freshness(event | {"model": model, "is_stale": is_stale})

    def check_completion(self, event):
        faults = self.find_faults(event["start"], event["end"])
        outages = [fault for fault in faults if not fault.has_quorum]
        duration_s = event["end"] - event["start"]
        outage_s = self.compute_outage_s(event)
        is_complete = event["status"] in (200, 202, 204) and duration_s - outage_s < DEFAULT_TIMEOUT_S
        self.expect("6 requests succeed with a quorum", is_complete, event)
        if "client" not in event:
            self.figures[f"sync_s, {(outages or faults)[-1].name if faults else 'no fault'}"].append(
                duration_s
            )

    def check_status_code(self, event):
        status, tag, client = event["status"], event.get("tag"), event.get("client", "")
        if status is not None and status >= 400:
            is_documented = status in (401, 404, 409, 421, 429, 503, 504)
            is_documented |= status == 410 and (
                event["kind"] in ("download", "lineage") or client in self.erasures
            )
            self.expect("API errors are documented", is_documented, event)
            has_retry_after = "Retry-After" in event["headers"]
            self.expect("API Retry-After if retryable", has_retry_after == (status >= 429), event)
        is_error = status in (503, 504) and event.get("code") != "model_pending"
        is_healthy = self.is_healthy(event["endpoint"], event["start"], event["end"])
        if (is_error or status == 200) and is_healthy and not self.is_federation_lost(event):
            self.expect("6 a healthy node in a healthy majority answers", not is_error, event)
        if tag == "foreign":
            self.expect("another party's token is rejected", status in (401, None, 421, 429, 503), event)
        elif tag == "old_token":
            is_allowed = status in (401, *RETRYABLE_STATUSES) and "receipt" not in event
            self.expect("an old token is rejected", is_allowed and (client, 2) not in self.commits, event)
        elif status is not None and (tag == "new_token" or client.startswith(("writer", "probe"))):
            self.expect("a valid token is accepted", status != 401, event)
        if event.get("deleted_in", -1) == event.get("cluster_index") and status not in RETRYABLE_STATUSES:
            self.expect("a deleted name is not used again", status == 409, event)

    def check_isolated_node(self, event):
        for fault in self.faults:
            waited_s = min(event["end"], fault.healing_s) - max(event["start"], fault.injected_s)
            if (
                event["endpoint"] not in fault.isolated_nodes
                or waited_s <= 0
                or event.get("tag") == "disconnect"
            ):
                continue
            if "sent" in event:
                self.expect("6 an answer within 5 s without a quorum", waited_s <= MAX_REFUSAL_S, event)
                self.figures["answer_s without a quorum"].append(waited_s)
            if fault.injected_s < event["start"] and event["end"] < fault.healing_s:
                is_stale = event.get("headers", {}).get("Fedkin-Stale") == "true"
                if "sent" in event:
                    self.expect("6 no receipt without a quorum", not event.get("receipt"), event)
                elif event["kind"] in ("model", "status", "lineage", "download"):
                    is_refused = event["status"] in RETRYABLE_STATUSES
                    self.expect(
                        "7 a read without a quorum is stale or refused", is_stale or is_refused, event
                    )
                if event["kind"] == "model" and event["start"] > fault.injected_s + MAX_STALE_READ_S:
                    self.expect("7 stale reads end after 60 s", not is_stale, event)

    def check_upload(self, event):
        status = event["status"]
        if receipt := event.get("receipt"):
            is_same = (receipt["client_id"], receipt["sequence"]) == (event["client"], event["number"])
            self.expect("1 a receipt names the upload", is_same and receipt["digest"] == event["sent"], event)
        if status == 200:
            header = event["headers"].get("Fedkin-Round-Id")
            self.expect(
                "1 an acknowledgement has a round id", receipt and header == str(receipt["round_id"]), event
            )
        commit = self.find_earlier_commit(event)
        if commit and status not in (401, *RETRYABLE_STATUSES) and event["client"] not in self.erasures:
            expected_status = 200 if commit.digest == event["sent"] else 409
            self.expect(f"3 a later retry gets {expected_status}", status == expected_status, event)

    def check_download(self, event):
        attempts = self.attempts[event["client"], event["number"]]
        if (commit := self.find_earlier_commit(event)) and event["client"] not in self.erasures:
            is_allowed = event.get("received") == commit.digest or self.is_retention_over(event)
            self.expect("2 a committed upload is returned", is_allowed, event)
        if all(each.get("code") in REFUSAL_CODES or each.get("tag") == "foreign" for each in attempts):
            self.expect("6 a refused upload does not exist", event["status"] == 404, event)
        # An upload whose connection failed, as after a declined handshake, was never sent.
        was_sent = event.get("tag") == "after_disconnect" and "message" not in attempts[0]
        if was_sent and self.is_healthy(attempts[0]["endpoint"], attempts[0]["start"], event["end"]):
            self.expect("3 applied after a disconnect", event.get("received") == attempts[0]["sent"], event)

    def check_freshness(self, event):
        model = event["model"]
        has_min_version = event["kind"] == "model" and event["number"] is not None
        if has_min_version:
            self.expect("7 at least min_version", model["version"] >= event["number"], event)
        if event["is_stale"]:
            self.expect("7 stale only with min_version", has_min_version, event)
            self.expect(
                "7 stale only during a fault",
                not self.is_healthy(event["endpoint"], event["start"], event["end"]),
                event,
            )
            return
        is_excluded = all(
            self.erasures.get(each["client_id"], (0, math.inf))[1] > event["start"]
            for each in model["lineage"]
        )
        self.expect("current models exclude erased clients", is_excluded, event)
        self.expect("4 the version is current", model["version"] >= get_floor(self.versions, event), event)
        own_sequence = model["lineage"][0]["sequence"] if model["lineage"] else 0
        floor = max(get_floor(self.sequences, event), event["number"] if event["kind"] == "sync" else 0)
        self.expect("3 built on the newest upload", own_sequence >= floor, event)

    def check_model_response(self, event):
        model = event["model"]
        is_own = model["client_id"] == event["client"]
        self.expect("5 the bytes have the digest", is_own and event["received"] == model["digest"], event)
        headers = (event["headers"]["Fedkin-Version"], event["headers"]["Fedkin-Stale"])
        self.expect(
            "API model headers", headers == (str(model["version"]), str(event["is_stale"]).lower()), event
        )
        if "reproduced" in event:
            self.expect("5 the lineage reproduces every bit", event["reproduced"] == event["received"], event)
        if event["kind"] == "sync" and model["lineage"]:
            own, *neighbors = model["lineage"]
            start_s = self.get_first_attempt_s(own)
            is_excluded = all(
                self.revoked_at.get(each["client_id"], math.inf) > start_s for each in neighbors
            )
            self.expect("new models exclude revoked clients", is_excluded, event)
