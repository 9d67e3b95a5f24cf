"""Reads and damages the history's files, and runs its maintenance."""

import contextlib
import shutil
import sqlite3

from fedkin.ledger.database.damage import get_history_directory
from fedkin.ledger.database.history import read_manifest
from fedkin.ledger.history import transfer
from fedkin.ledger.history.journal import decode_journal, read_journal
from fedkin.ledger.history.piece import DamagedPieceError, Piece
from fedkin.ledger.history.rows import MODELS, UPLOADS, concatenate_batches, sort_batch

SEAL_EVERY_ROW = """
from fedkin.cli import main
from fedkin.ledger.history import maintenance
maintenance.MAX_JOURNAL_ROWS = 1
main()
"""


def read_stored_rows(path, table):
    """Return the distinct rows in the files of the database `path`, also the expired ones."""
    directory = get_history_directory(path)
    with contextlib.closing(sqlite3.connect(path, timeout=60)) as connection:
        connection.execute("BEGIN")
        manifest, infos = read_manifest(connection)
    batches = [decode_journal(read_journal(directory, manifest.journal)).get_batch(table)]
    for info in infos:
        if info.table == table.name:
            batches += Piece(directory / info.name, info).iterate_batches()
    return sort_batch(table, concatenate_batches(table, batches)).rows


def count_rows(path, table):
    """Return None if a running node has replaced a file meanwhile."""
    with contextlib.suppress(FileNotFoundError, DamagedPieceError):
        return len(read_stored_rows(path, table))


def count_models(path):
    return count_rows(path, MODELS)


def count_uploads(path):
    return count_rows(path, UPLOADS)


def run_maintenance(replica):
    for _ in range(10_000):
        if not replica.database.history_maintenance.run_step():
            return
    raise AssertionError("the maintenance does not end")


def flip_bit(path, offset, bit=0):
    with path.open("r+b") as file:
        file.seek(offset)
        (value,) = file.read(1)
        file.seek(offset)
        file.write(bytes([value ^ 1 << bit]))


def export_history(sender, gap, directory):
    store = sender.database.history.store
    listing = transfer.list_history(store, gap, is_partial=False)
    shutil.rmtree(directory, ignore_errors=True)
    directory.mkdir()
    for info in listing.pieces:
        shutil.copyfile(store.directory / info.name, directory / info.name)
    return listing


async def copy_history(sender, receiver, path):
    directory = path.with_suffix(".pieces")
    await receiver.install_history(export_history(sender, receiver.history_gap, directory), directory)
