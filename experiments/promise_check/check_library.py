"""The checks of a history of record_library.py."""

import re
from collections import defaultdict

from experiments.promise_check.history import SYNC_TARGET_S, Checker

REQUEST_LINE = (
    r"(GET /servingz|(GET|PUT) /v1/federations/[\w-]+/clients/store-\d+"
    r"(/uploads/\d+(\?return=model|/partial)?|/model(\?min_version=\d+)?|/initial-model)?) HTTP/1.1"
)
HEADER_VALUES = {
    "host": r"[\w.:-]+",
    "authorization": "(Bearer TOKEN)?",
    "accept": r"\*/\*",
    "content-encoding": "fedkin-difference",
    "content-length": r"\d+",
    "content-type": "application/octet-stream",
    "expect": "100-continue",
    "fedkin-base": r"\d+-[0-9a-f]{64}",
    "fedkin-digest": "[0-9a-f]{64}",
    "fedkin-min-version": r"\d+",
    "fedkin-prefix-digest": "[0-9a-f]{64}",
    "if-none-match": r'W/"\d+-[0-9a-f]{64}"',
    "prefer": "(failover|redirect|, )+",
    "range": r"bytes=-\d+",
    "upload-offset": r"\d+",
}
RETRYABLE_ERRORS = ("UploadRefusedError", "OutcomeUnknownError", "ModelPendingError", "UnavailableError")


class LibraryChecker(Checker):
    def run_checks(self):
        downloads = [event for event in self.events if event["kind"] == "download" and event["status"] == 200]
        sequences, versions = defaultdict(set), defaultdict(int)
        for event in downloads:
            sequences[event["client"], event["call_number"]].add(event["number"])
        for event in self.events:
            if event["kind"] == "connection":
                self.expect("8 connections go to nodes", event["address"] in self.header["addresses"], event)
            elif event["kind"] == "request":
                self.check_request(event)
            elif event["kind"] == "call":
                self.check_call(event, sequences[event["client"], event["call_number"]])
                if "version" in event:
                    is_current = event["version"] >= versions[event["client"]]
                    self.expect("4 the library's version never falls", is_current, event)
                    versions[event["client"]] = event["version"]
        return self

    def check_request(self, event):
        self.expect("8 only documented routes", re.fullmatch(REQUEST_LINE, event["line"]), event)
        headers = event["headers"].items()
        is_known = all(
            name in HEADER_VALUES and re.fullmatch(HEADER_VALUES[name], each) for name, each in headers
        )
        self.expect("8 only documented headers", is_known, event)
        if "has_parameters" in event:
            is_exact = event["has_parameters"] and not event["other_keys"]
            self.expect("8 a body holds the parameters alone", is_exact, event)

    def check_call(self, event, stored_sequences):
        self.expect("3 a call is applied at most once", len(stored_sequences) <= 1, event)
        if "sequence" in event and not self.is_after_backup(event):
            self.expect("2 a returned sync is read back", event["sequence"] in stored_sequences, event)
        if error := event.get("error"):
            self.expect("API the library's errors are retryable", error in RETRYABLE_ERRORS, event)
        if event["has_default_timeout"]:
            outage_s = self.compute_outage_s(event)
            is_allowed = not error or (outage_s and event["end"] - event["start"] - outage_s <= SYNC_TARGET_S)
            self.expect("6 a call with the default timeout succeeds with a quorum", is_allowed, event)
        if error == "UploadRefusedError":
            self.expect("6 a refused call is not applied", not stored_sequences, event)
