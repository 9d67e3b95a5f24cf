"""The history that a snapshot leaves out, and its division into pages.

History is the lineages, and the receipts of uploads whose bytes have expired. It is about 90 times as large
as the rest of the database, and only old retries and reads of old versions need it.
"""

import sqlite3

import msgspec
from msgspec.structs import replace

from fedkin.ledger.database.damage import encode_row, verify_row

# Each page changes one index page for each client, so a page should have more rows than there are clients.
ROWS_PER_PAGE = 65_536


class HistoryGap(msgspec.Struct, frozen=True, array_like=True):
    """A node may lack the receipts in this range of upload ids and the lineages in this range of positions.

    Each range excludes its lower bound. Receipts are copied first, so every stored lineage finds its inputs.
    """

    after_upload_id: int
    last_upload_id: int
    after_position: int
    last_position: int


def read_gap(connection: sqlite3.Connection, schema: str) -> HistoryGap | None:
    """The table always has one row, so that damage cannot hide a gap."""
    (data,) = connection.execute(f"SELECT data FROM {schema}.history_gap").fetchone() or (None,)
    return msgspec.msgpack.decode(verify_row("history_gap", data), type=HistoryGap | None)


def write_gap(connection: sqlite3.Connection, gap: HistoryGap | None) -> None:
    connection.execute("UPDATE main.history_gap SET data = ?", (encode_row(gap),))


def select_page(connection: sqlite3.Connection, gap: HistoryGap) -> tuple[dict[str, str], HistoryGap | None]:
    """Return the SQL conditions of the first page of `gap` by table, and the gap that remains after it."""
    if gap.after_upload_id < gap.last_upload_id:
        last_id = _find_last_upload_id(connection, gap)
        condition = f"upload_id > {gap.after_upload_id:d} AND upload_id <= {last_id:d}"
        # The snapshot's sender may have marked an upload as expired that this node has not marked yet.
        return {"uploads": condition, "models": "FALSE"}, replace(gap, after_upload_id=last_id)
    position = _find_last_round_id(connection, gap)
    condition = f"round_id > {gap.after_position:d} AND round_id <= {position:d}"
    conditions = {
        "uploads": "FALSE",
        "models": f"federation IN (SELECT name FROM federations) AND {condition}",
    }
    return conditions, replace(gap, after_position=position) if position < gap.last_position else None


def _find_last_upload_id(connection: sqlite3.Connection, gap: HistoryGap) -> int:
    query = "SELECT upload_id FROM uploads WHERE upload_id > ? ORDER BY 1 LIMIT 1 OFFSET ?"
    row = connection.execute(query, (gap.after_upload_id, ROWS_PER_PAGE - 1)).fetchone()
    return min([gap.last_upload_id, *(row or ())])


def _find_last_round_id(connection: sqlite3.Connection, gap: HistoryGap) -> int:
    """The index orders the lineages within each federation, so each federation gets a share of the page."""
    query = "SELECT round_id FROM models WHERE federation = ? AND round_id > ? ORDER BY 1 LIMIT 1 OFFSET ?"
    names = [name for (name,) in connection.execute("SELECT name FROM federations")]
    round_ids = [gap.last_position]
    for name in names:
        offset = (ROWS_PER_PAGE - 1) // len(names)
        round_ids += connection.execute(query, (name, gap.after_position, offset)).fetchone() or ()
    return min(round_ids)
