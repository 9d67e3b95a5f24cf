"""Times `fedkin store run --once` on 2 cores, with 3,000 products and two years of daily sales.

python benchmarks/store_cycle.py
"""

import argparse
import os
import subprocess
import sys
import time

import numpy as np
import polars as pl

from fedkin.client.credentials import save_credentials
from fedkin.forecast.model import create_initial_parameters
from fedkin.testing import LocalCluster

PRODUCT_COUNT = 3000
DAY_COUNT = 730
EXCEL_ROW_COUNT = 1_000_000
"""A sheet holds 1,048,576 rows, so the workbook has only the last 333 days."""


def create_sales() -> pl.DataFrame:
    """Return a row for every product and day, the largest export of this size."""
    generator = np.random.default_rng(0)
    dates = np.datetime64("today") - np.arange(DAY_COUNT, 0, -1)
    promotions = generator.random((DAY_COUNT, PRODUCT_COUNT)) < 0.1
    weekday_factors = 1 + 0.3 * np.sin(2 * np.pi * np.arange(DAY_COUNT) / 7)
    means = generator.lognormal(1, 1, PRODUCT_COUNT) * weekday_factors[:, None] * (1 + promotions)
    prices = generator.uniform(1, 20, PRODUCT_COUNT) * (1 - 0.2 * promotions)
    return pl.DataFrame(
        {
            "date": dates.repeat(PRODUCT_COUNT),
            "product": [f"{index:013d}" for index in range(PRODUCT_COUNT)] * DAY_COUNT,
            "units": generator.poisson(means).ravel(),
            "price": prices.round(2).ravel(),
            "promotion": promotions.ravel().astype(int),
        }
    )


def main() -> None:
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[-2:]))
    with LocalCluster(1) as cluster:
        directory, sales = cluster.directory, create_sales()
        cluster.create_federation("chain", create_initial_parameters(PRODUCT_COUNT))
        save_credentials(cluster.create_credentials("chain", ["store"])[0], directory / "store.toml")
        sales.select(pl.col("product").unique().sort()).write_csv(directory / "catalog.csv")
        sales.write_csv(directory / "sales.csv")
        sales.write_parquet(directory / "sales.parquet")
        sales.tail(EXCEL_ROW_COUNT).write_excel(directory / "sales.xlsx")
        for name in ("sales.csv", "sales.parquet", "sales.xlsx"):
            options = ["--credentials", "store.toml", "--catalog", "catalog.csv", "--sales", name, "--once"]
            options.append("--accept-smaller-export")  # A sheet holds only half of the rows.
            # GNU time, since a child of this large process would inherit its peak memory.
            wrapper = ["taskset", "-c", cores, "/usr/bin/time", "-f", "%M", "-o", "memory.txt"]
            start = time.perf_counter()
            subprocess.run(
                [*wrapper, sys.executable, "-m", "fedkin", "store", "run", *options],
                cwd=directory,
                check=True,
            )
            peak_mb = int((directory / "memory.txt").read_text()) * 1024 / 1e6
            print(f"{name}: {time.perf_counter() - start:.1f} s, {peak_mb:.0f} MB", flush=True)


if __name__ == "__main__":
    argparse.ArgumentParser(description=__doc__).parse_args()
    main()
