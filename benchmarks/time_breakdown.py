"""Shows where the time of a burst goes, on a cluster of separate machines with synchronized clocks.

Run `sample` on each node's machine during `fedkin bench burst --results`, and then `report` anywhere.

    python benchmarks/time_breakdown.py sample node-0/node.toml SECONDS > machine-0.jsonl
    python benchmarks/time_breakdown.py report --results shard-*.json --machines *.jsonl --windows 0 30 120
"""

import argparse
import collections
import contextlib
import itertools
import json
import ssl
import time
import urllib.request
from pathlib import Path

import msgspec
import numpy as np
import psutil
from prometheus_client.parser import text_string_to_metric_families

from fedkin.cluster.config import load_config
from fedkin.simulation.burst.results import RunResult, Sample, merge_results

INTERVAL_S = 0.5
PHASES = ("prepare", "store", "blend", "commit")
_METRIC_PREFIXES = ("fedkin_round_phase", "fedkin_sync_duration", "fedkin_node_cpu", "fedkin_etcd_cpu")
Counters = dict[str, float]


def read_machine_counters() -> Counters:
    disks = psutil.disk_io_counters(perdisk=True)
    interface = max(psutil.net_io_counters(pernic=True).values(), key=lambda each: each.bytes_sent)
    return {
        "time_s": time.time(),
        "sent_bytes": interface.bytes_sent,
        "disk_busy_s": max(disks.values(), key=lambda each: each.write_bytes).busy_time / 1000,
        **{
            f"cpu_{name}": value
            for name, value in psutil.cpu_times()._asdict().items()
            if "guest" not in name
        },
    }


def sample_machine(config_path: Path, duration_s: float) -> None:
    config = load_config(config_path)
    context = ssl.create_default_context(cafile=config_path.with_name("ca.pem"))
    url, deadline_s = f"{config.get_endpoint(config.node_index)}/metrics", time.time() + duration_s
    while time.time() < deadline_s:
        counters = read_machine_counters()
        with (
            contextlib.suppress(OSError),
            urllib.request.urlopen(url, timeout=1, context=context) as response,
        ):
            lines = [
                line for line in response.read().decode().splitlines() if line.startswith(_METRIC_PREFIXES)
            ]
            for family in text_string_to_metric_families("\n".join(lines)):
                for each in family.samples:
                    if "le" not in each.labels:
                        counters[each.name + each.labels.get("phase", "")] = each.value
        print(json.dumps(counters), flush=True)
        time.sleep(INTERVAL_S - time.time() % INTERVAL_S)


def sum_increases(rows: list[Counters], start_s: float, stop_s: float) -> Counters:
    """A counter that is missing or falls belongs to a node that was down."""
    totals: Counters = collections.defaultdict(float)
    for earlier, later in itertools.pairwise(rows):
        if start_s <= (earlier["time_s"] + later["time_s"]) / 2 < stop_s:
            for name in earlier.keys() & later.keys():
                totals[name] += max(0, later[name] - earlier[name])
    return totals


def describe_machine(totals: Counters) -> str:
    core_s = sum(value for name, value in totals.items() if name.startswith("cpu_"))
    etcd_s = totals["fedkin_etcd_cpu_seconds_total"]
    shares = {"node": totals["fedkin_node_cpu_seconds_total"] - etcd_s, "etcd": etcd_s}
    shares |= {name: totals[f"cpu_{name}"] for name in ("iowait", "steal", "idle")}
    shares["other"] = core_s - sum(shares.values())
    syncs = totals["fedkin_sync_duration_seconds_count"]
    server_ms = 1000 * totals["fedkin_sync_duration_seconds_sum"] / (syncs or 1)
    name = "fedkin_round_phase_seconds"
    phases_ms = (1000 * totals[f"{name}_sum{each}"] / (totals[f"{name}_count{each}"] or 1) for each in PHASES)
    return (
        "cores: "
        + " ".join(f"{name} {value / core_s:.0%}" for name, value in shares.items())
        + f"; disk {totals['disk_busy_s'] / totals['time_s']:.0%}"
        + f"; {totals['sent_bytes'] / totals['time_s'] / 1e6:.0f} MB/s; {syncs:.0f} syncs"
        + f" of {server_ms:.0f} ms on the server; round: "
        + " ".join(f"{phase} {value:.0f}" for phase, value in zip(PHASES, phases_ms, strict=True))
    )


def describe_syncs(syncs: list[Sample], start_s: float) -> str:
    latencies_ms = 1000 * np.array([each.finished_s - each.scheduled_s for each in syncs])
    quantiles_ms = np.quantile(latencies_ms, [0.5, 0.99, 1]).round()
    ends_s = np.quantile([each.finished_s - start_s for each in syncs], [0.5, 0.9, 1])
    delay_ms = 1000 * np.mean([each.started_s - each.scheduled_s for each in syncs])
    return (
        f"{len(syncs)} syncs, {sum(bool(each.error) for each in syncs)} failed, "
        f"{sum(each.attempt_count > 1 for each in syncs)} repeated; mean {latencies_ms.mean():.0f} ms, "
        f"of which start delay {delay_ms:.0f}; p50, p99, maximum {quantiles_ms}"
        f"; 50%, 90%, all finished after {ends_s.round(2)} s"
    )


def print_report(result_paths: list[Path], machine_paths: list[Path], boundaries_s: list[float]) -> None:
    result = merge_results([msgspec.json.decode(path.read_bytes(), type=RunResult) for path in result_paths])
    machines = {path.stem: list(map(json.loads, path.read_text().splitlines())) for path in machine_paths}
    all_syncs = [each for each in result.measurements.samples if each.kind == "sync"]
    for start_s, stop_s in itertools.pairwise(boundaries_s):
        syncs = [each for each in all_syncs if start_s <= each.scheduled_s < stop_s]
        print(f"Arrivals from {start_s} to {stop_s} s: {describe_syncs(syncs, start_s)}")
        for endpoint in sorted({each.endpoint for each in syncs}):
            print(f"  {endpoint}: {describe_syncs([x for x in syncs if x.endpoint == endpoint], start_s)}")
        end_s = float(np.quantile([each.finished_s for each in syncs], 0.9))
        for name, rows in machines.items():
            totals = sum_increases(rows, result.start_time + start_s, result.start_time + end_s)
            print(f"  {name} up to 90%: {describe_machine(totals)}")
    slowest = sorted(all_syncs, key=lambda each: each.scheduled_s - each.finished_s)[: len(all_syncs) // 100]
    print(f"The slowest 1%: {describe_syncs(slowest, 0)}")
    print(
        "  by second of arrival:",
        collections.Counter(int(each.scheduled_s) for each in slowest).most_common(),
    )
    print("  by node:", collections.Counter(each.endpoint for each in slowest).most_common())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    commands = parser.add_subparsers(required=True)
    sample = commands.add_parser("sample")
    sample.add_argument("config_path", type=Path)
    sample.add_argument("duration_s", type=float)
    sample.set_defaults(function=sample_machine)
    report = commands.add_parser("report")
    report.add_argument("--results", dest="result_paths", type=Path, nargs="+", required=True)
    report.add_argument("--machines", dest="machine_paths", type=Path, nargs="+", required=True)
    report.add_argument("--windows", dest="boundaries_s", type=float, nargs="+", required=True)
    report.set_defaults(function=print_report)
    options = vars(parser.parse_args())
    options.pop("function")(**options)


if __name__ == "__main__":
    main()
