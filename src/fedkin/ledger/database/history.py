"""What the database stores about the history: its files, and the gap that a snapshot has left."""

import sqlite3

import msgspec

from fedkin.ledger.database.damage import decode_row, encode_row, verify_row
from fedkin.ledger.history.piece import PieceInfo
from fedkin.ledger.history.store import Manifest, ManifestEdit
from fedkin.ledger.history.transfer import HistoryGap


def read_gap(connection: sqlite3.Connection) -> HistoryGap | None:
    """The table always has one row, so that damage cannot hide a gap."""
    (data,) = connection.execute("SELECT data FROM main.history_gap").fetchone() or (None,)
    return msgspec.msgpack.decode(verify_row("history_gap", data), type=HistoryGap | None)


def write_gap(connection: sqlite3.Connection, gap: HistoryGap | None) -> None:
    connection.execute("UPDATE main.history_gap SET data = ?", (encode_row(gap),))


def read_manifest(connection: sqlite3.Connection) -> tuple[Manifest, list[PieceInfo]]:
    (data,) = connection.execute("SELECT data FROM history_manifest").fetchone() or (None,)
    rows = connection.execute("SELECT data FROM history_pieces").fetchall()
    pieces = [decode_row("history_pieces", row, PieceInfo) for (row,) in rows]
    return decode_row("history_manifest", data, Manifest), pieces


def write_manifest_edit(writer: sqlite3.Connection, edit: ManifestEdit) -> None:
    writer.execute("UPDATE main.history_manifest SET data = ?", (encode_row(edit.manifest),))
    writer.executemany("DELETE FROM main.history_pieces WHERE name = ?", zip(edit.removed_names))
    writer.executemany(
        "INSERT INTO main.history_pieces VALUES (?, ?)",
        ((each.name, encode_row(each)) for each in edit.added),
    )
