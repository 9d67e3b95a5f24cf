"""Checks a history of record.py that spans a restore, which may undo what followed the backup."""

import math

from experiments.promise_check.check_http import CREDENTIAL_CHANGES, REFUSAL_CODES, HttpChecker, get_floor
from experiments.promise_check.history import Checker

REQUEST_FIELDS = ("kind", "client", "number", "endpoint", "sent", "start", "end")


def remove_response(event):
    """Leave the request with an unknown outcome."""
    return {name: event[name] for name in REQUEST_FIELDS if name in event} | {"status": None}


class RestoreChecker(Checker):
    """The lost cluster's events must be a valid history, and so must those that the restore keeps."""

    def run_checks(self):
        lost_s = self.restore.injected_s
        earlier_events = [event for event in self.events if event["start"] < lost_s]
        earlier = HttpChecker([self.header, *self.polls, *earlier_events], self.faults).run_checks()
        kept = HttpChecker([self.header, *self.polls, *self.list_kept_events()], self.faults).run_checks()
        for checker in (earlier, kept):
            self.case_counts += checker.case_counts
            for name, cases in checker.failures.items():
                self.failures[name] += cases
        self.figures = kept.figures
        for event in self.events:
            if event["start"] > lost_s and "is_stale" in event:
                is_higher = event["model"]["version"] > get_floor(earlier.versions, event)
                self.expect("4 a restore raises every version", is_higher, event)
        self.check_report(earlier.commits, kept)
        return self

    def list_kept_events(self):
        for event in self.events:
            if event.get("code") in REFUSAL_CODES and not event.get("tag"):
                yield event
            elif self.is_after_backup(event) and event["kind"] not in ("completion", *CREDENTIAL_CHANGES):
                yield event if event.get("code") in REFUSAL_CODES else remove_response(event)
            else:
                yield event

    def check_report(self, commits, kept):
        *_, report = (event["result"] for event in self.events if "result" in event)
        gaps = {gap["client_id"]: gap for gap in report["clients"]}
        for client, sequence in commits:
            download = kept.final_reads.get(("download", client, sequence), {})
            if download.get("status") == 404 and not client.startswith("revoked"):
                gap, ranges = gaps.get(client), []
                if gap:
                    last = (gap["next_sequence"] or math.inf) - 1
                    ranges = [*gap["skipped_ranges"], (gap["restored_sequence"] + 1, last)]
                is_listed = any(first <= sequence <= last for first, last in ranges)
                self.expect("the restore report lists each lost upload", is_listed, [client, sequence, gap])
