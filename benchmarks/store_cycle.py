"""Measures `fedkin store run` over several cycles on 2 cores, with 3,000 products and two years of sales.

python benchmarks/store_cycle.py [--cycle-count 8] [--exports wide.csv] [--idle]

Memory is the resident size of the agent and all its child processes, summed every 10 ms. It counts shared
libraries once per process, so it exceeds what the processes hold in their cgroup.
"""

import argparse
import contextlib
import os
import statistics
import subprocess
import sys
import time
from pathlib import Path

import msgspec
import numpy as np
import polars as pl
import psutil

from faults.shaped_link import ShapedLink
from fedkin.client.credentials import save_credentials
from fedkin.forecast.idle_cycles import REFRESH_INTERVAL_CYCLE_COUNT, SETTLING_CYCLE_COUNT
from fedkin.forecast.model import create_initial_parameters
from fedkin.testing import LocalCluster

PRODUCT_COUNT = 3000
DAY_COUNT = 730
EXCEL_ROW_COUNT = 1_000_000
"""A sheet holds 1,048,576 rows, so the workbook has only the last 333 days."""
LINE_COUNT = 6_000_000
EXPORTS = ("narrow.csv", "wide.csv", "receipts.csv", "lines.csv", "wide.parquet", "narrow.xlsx", "wide.xlsx")
CYCLE_TIMEOUT_S = 600


def create_sales(layout: str) -> pl.DataFrame:
    """Return a row for every product and day: 5 columns if `layout` is narrow, 10 if wide, else 24."""
    generator = np.random.default_rng(0)
    dates = np.datetime64("today") - np.arange(DAY_COUNT, 0, -1)
    promotions = generator.random((DAY_COUNT, PRODUCT_COUNT)) < 0.1
    weekday_factors = 1 + 0.3 * np.sin(2 * np.pi * np.arange(DAY_COUNT) / 7)
    means = generator.lognormal(1, 1, PRODUCT_COUNT) * weekday_factors[:, None] * (1 + promotions)
    prices = generator.uniform(1, 20, PRODUCT_COUNT) * (1 - 0.2 * promotions)
    sales = pl.DataFrame(
        {
            "date": dates.repeat(PRODUCT_COUNT),
            "product": [f"{index:013d}" for index in range(PRODUCT_COUNT)] * DAY_COUNT,
            "units": generator.poisson(means).ravel(),
            "price": prices.round(2).ravel(),
            "promotion": promotions.ravel().astype(int),
        }
    )
    index = pl.int_range(pl.len())
    if layout != "narrow":
        sales = sales.with_columns(
            description=pl.format("Organic article {}, family pack", index % PRODUCT_COUNT),
            category=pl.format("Department {}", index % PRODUCT_COUNT // 100),
            store=pl.lit("Fenlow High Street"),
            status=pl.lit("Completed"),
            revenue=(pl.col("units") * pl.col("price")).round(2),
        )
    if layout == "receipts":
        time_of_day = pl.duration(seconds=8 * 3600 + index % PRODUCT_COUNT * 14)
        sales = sales.with_columns(
            *((pl.col("revenue") * share / 50).round(2).alias(f"tax {share}") for share in range(1, 6)),
            *(pl.format("Value {}", index.hash(seed) % 7).alias(f"label {seed}") for seed in range(6)),
            date=(pl.col("date").cast(pl.Datetime) + time_of_day).dt.to_string("%Y-%m-%d %H:%M:%S"),
            receipt=pl.format("R-{}", (index // 3).hash()),
            payment=pl.format("P-{}", (index // 3).hash(1)),
            customer=pl.format("customer{}@example.com", (index // 3).hash(2) % 200_000),
        )
    return sales


def create_lines() -> pl.DataFrame:
    """Return the lines of a supermarket's receipts, with voids and returns."""
    generator = np.random.default_rng(0)
    receipts = np.sort(generator.integers(0, LINE_COUNT // 8, LINE_COUNT))
    days, positions = np.divmod(receipts * DAY_COUNT, LINE_COUNT // 8)
    seconds = (days - DAY_COUNT) * 86400 + 8 * 3600 + positions * 12 * 3600 // (LINE_COUNT // 8)
    weights = generator.lognormal(0, 1, PRODUCT_COUNT)
    products = generator.choice(PRODUCT_COUNT, LINE_COUNT, p=weights / weights.sum())
    units = (1 + generator.poisson(0.3, LINE_COUNT)) * np.where(receipts % 199 == 0, -1, 1)
    return pl.DataFrame(
        {
            "date": (np.datetime64("today") + seconds.astype("timedelta64[s]")).astype("datetime64[ms]"),
            "receipt": receipts,
            "product": products,
            "units": units,
            "price": 0.99 + products % 20,
            "amount": (units * (0.99 + products % 20)).round(2),
            "status": pl.Series(["Completed", "Voided"]).gather((receipts % 101 == 0).astype(int)),
            "payment": pl.Series(["Cash", "Card", "Voucher"]).gather(receipts % 3),
        }
    ).with_columns(
        pl.col("date").dt.to_string("%Y-%m-%d %H:%M:%S"), pl.col("product").cast(pl.String).str.zfill(13)
    )


def write_export(path: Path) -> None:
    sales = create_lines() if path.stem == "lines" else create_sales(path.stem)
    if path.suffix == ".xlsx":
        sales.tail(EXCEL_ROW_COUNT).write_excel(path)
    elif path.suffix == ".parquet":
        sales.write_parquet(path)
    else:
        sales.write_csv(path)


def measure_resident_mb(agent: psutil.Process) -> tuple[float, float]:
    """Return the resident size, and the part of it that is not mapped from files such as libraries."""
    size_bytes = anonymous_bytes = 0
    for process in (agent, *agent.children(recursive=True)):
        with contextlib.suppress(psutil.NoSuchProcess):
            memory = process.memory_info()
            size_bytes += memory.rss
            anonymous_bytes += memory.rss - memory.shared
    return size_bytes / 1e6, anonymous_bytes / 1e6


def measure_agent(directory: Path, export: Path, cycle_count: int) -> str:
    """Return the median time of a cycle, and the peak memory of each."""
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[-2:]))
    options = ["--credentials", "store.toml", "--catalog", "catalog.csv", "--sales", str(export)]
    options += ["--interval-minutes", "0.001", "--accept-smaller-export"]  # A sheet has half of the rows.
    log_path = directory / "agent.log"
    peaks_mb, anonymous_peak_mb, times = [0.0], 0.0, [time.perf_counter()]
    with log_path.open("w") as log:
        command = ["taskset", "-c", cores, sys.executable, "-m", "fedkin", "store", "run", *options]
        agent = psutil.Popen(command, cwd=directory, stdout=log, stderr=log)
        try:
            while len(peaks_mb) <= cycle_count:
                resident_mb, anonymous_mb = measure_resident_mb(agent)
                peaks_mb[-1], anonymous_peak_mb = (
                    max(peaks_mb[-1], resident_mb),
                    max(anonymous_peak_mb, anonymous_mb),
                )
                output = log_path.read_text()
                if output.count(" wrote ") >= len(peaks_mb):
                    peaks_mb.append(0.0)
                    times.append(time.perf_counter())
                if agent.poll() is not None or time.perf_counter() > times[-1] + CYCLE_TIMEOUT_S:
                    raise RuntimeError(f"the agent completed no cycle:\n{output[-2000:]}")
                time.sleep(0.01)
        finally:
            agent.terminate()
            agent.wait()
    peaks = " ".join(f"{peak:.0f}" for peak in peaks_mb[:-1])
    memory = f"{max(peaks_mb):.0f} MB | {anonymous_peak_mb:.0f} MB anonymous | by cycle: {peaks}"
    return f"{statistics.median(np.diff(times)):.1f} s | {memory}"


def measure_idle_cycles(directory: Path, export: Path, link: ShapedLink) -> None:
    """Print the time and the TLS bytes of each cycle with unchanged sales, up to the first refresh."""
    options = ["--credentials", "store.toml", "--catalog", "catalog.csv", "--sales", str(export), "--once"]
    for index in range(SETTLING_CYCLE_COUNT + REFRESH_INTERVAL_CYCLE_COUNT):
        link.reset_counts()
        start_time = time.perf_counter()
        command = [sys.executable, "-m", "fedkin", "store", "run", *options]
        output = subprocess.run(command, cwd=directory, capture_output=True, text=True, check=True).stdout
        kind = "full" if " wrote " in output else "idle"
        duration_s = time.perf_counter() - start_time
        print(
            f"cycle {index + 1}: {kind}, {duration_s:.1f} s, bytes up and down {link.byte_counts}", flush=True
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cycle-count", type=int, default=3)
    parser.add_argument("--exports", nargs="+", choices=EXPORTS, default=EXPORTS)
    parser.add_argument("--export-directory", type=Path, help="Keeps the exports for the next run.")
    parser.add_argument("--idle", action="store_true", help="Measure idle cycles at 1 Mbit/s and 60 ms.")
    arguments = parser.parse_args()
    if arguments.cycle_count > SETTLING_CYCLE_COUNT:
        parser.error(f"--cycle-count is above {SETTLING_CYCLE_COUNT}, after which cycles are idle")
    with LocalCluster(1, tls=arguments.idle) as cluster, ShapedLink(cluster.endpoints, 125_000, 0.06) as link:
        directory = cluster.directory
        cluster.create_federation("chain", create_initial_parameters(PRODUCT_COUNT), encoding="int8")
        (credentials,) = cluster.create_credentials("chain", ["store"])
        if arguments.idle:
            credentials = msgspec.structs.replace(credentials, endpoints=link.endpoints)
        save_credentials(credentials, directory / "store.toml")
        products = [f"{index:013d}" for index in range(PRODUCT_COUNT)]
        pl.DataFrame({"product": products}).write_csv(directory / "catalog.csv")
        for name in arguments.exports:
            if not (export := (arguments.export_directory or directory).resolve() / name).exists():
                write_export(export)
            if arguments.idle:
                measure_idle_cycles(directory, export, link)
                continue
            result = measure_agent(directory, export, arguments.cycle_count)
            print(f"| {name} | {export.stat().st_size / 1e6:.0f} MB | {result} |", flush=True)


if __name__ == "__main__":
    main()
