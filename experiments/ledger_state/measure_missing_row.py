"""Measures how long one node takes to prove that a receipt is absent, with the table in the page cache."""

import sqlite3
import tempfile
import time
from contextlib import closing
from pathlib import Path

from fedkin.ledger.database import Database

ROW_COUNT = 2_000_000
CLIENT_COUNT = 12_000
ROW_BYTES = 140


def main() -> None:
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory) / "ledger.sqlite"
        with closing(Database(path, 1)) as database, closing(sqlite3.connect(path)) as writer:
            writer.execute("PRAGMA cache_size = -1000000")
            with writer:
                writer.executemany(
                    f"INSERT INTO uploads VALUES (NULL, 'f', ?, ?, zeroblob({ROW_BYTES}), 1)",
                    ((f"store-{row % CLIENT_COUNT}", 2 + row // CLIENT_COUNT) for row in range(ROW_COUNT)),
                )
            for label, may_be_late in ("in order", False), ("late", True), ("retry of a late one", True):
                started_at = time.monotonic()
                database.verify_row_is_absent("uploads", ("f", "store-0", 1), may_be_late=may_be_late)
                print(f"{label}: {time.monotonic() - started_at:.4f} s for {ROW_COUNT:,} rows")


if __name__ == "__main__":
    main()
