"""Checks histories against the promises. The exit status is 1 after a violation."""

import argparse
import json
import statistics
import sys
from collections import Counter, defaultdict
from pathlib import Path

from experiments.promise_check.check_http import HttpChecker
from experiments.promise_check.check_library import LibraryChecker
from experiments.promise_check.check_restore import RestoreChecker
from experiments.promise_check.history import load_events, load_faults


def check_history(events, faults):
    if events[0]["recorder"] == "library":
        return LibraryChecker(events, faults).run_checks()
    has_restore = any(fault.backup_start_s for fault in faults)
    return (RestoreChecker if has_restore else HttpChecker)(events, faults).run_checks()


def list_histories(directory):
    return sorted(set(directory.glob("*.jsonl")) - {directory / "faults.jsonl"})


def check_directory(directory):
    """Print the counts, and return the names of the failed checks."""
    faults = load_faults(directory / "faults.jsonl")
    case_counts, failures, figures = Counter(), defaultdict(list), defaultdict(list)
    for path in list_histories(directory):
        checker = check_history(load_events(path), faults)
        case_counts += checker.case_counts
        for name, cases in checker.failures.items():
            failures[name] += [(path.stem, case) for case in cases]
        for name, values in checker.figures.items():
            figures[name] += values
    for name, count in sorted(case_counts.items()):
        print(f"{len(failures.get(name, [])):5} of {count:7} failed: {name}")
    for name, values in sorted(figures.items()):
        print(f"{name}: count {len(values)}, median {statistics.median(values):.2f}, max {max(values):.2f}")
    for name, cases in failures.items():
        for case in cases[:3]:
            print("VIOLATION", name, json.dumps(case)[:520])
    failure_count = sum(map(len, failures.values()))
    print(f"{failure_count} of {case_counts.total()} cases of {len(case_counts)} checks failed")
    return list(failures)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="It holds the histories and faults.jsonl.")
    sys.exit(bool(check_directory(parser.parse_args().directory)))
