"""The table `clients`: one row for each client, with the bytes of its columns.

A row is current if it has the current generation and its federation exists. So one small transaction can
replace or delete any number of clients, and later ones remove the obsolete rows.
See journal/ledger-checkpoints.md.
"""

import itertools
import sqlite3
from collections.abc import Collection, Iterable, Iterator, Mapping
from typing import Any, TypeAlias

import msgspec
from msgspec.structs import astuple

from fedkin.ledger.client_table import ROW_BYTES, ClientTable
from fedkin.ledger.client_view import FIRST_SEQUENCE_BOUNDARY
from fedkin.ledger.database.damage import InvalidRowError, add_checksum, decode_row, encode_row, verify_row
from fedkin.ledger.database.tables import ROWS_PER_STATEMENT
from fedkin.ledger.state import Client, Federation

ROWS_PER_TRANSACTION = 1024

ClientCopy: TypeAlias = tuple[tuple[Any, ...], bytes, bytes, bytes, bytes]
"""The fields of `Client`, its row of `CLIENT_DTYPE`, its neighbors' ids and weights, and its profile."""
_StoredClient: TypeAlias = tuple[Client, bytes, bytes, bytes, bytes]

_ENCODER = msgspec.msgpack.Encoder(enc_hook=lambda table: table.federation_id)


def copy_client(client: Client) -> ClientCopy:
    """Return values that later records do not change, so that another thread can encode them."""
    table, index = client.table, client.index
    return (
        astuple(client),
        table.read_bytes(index, 0, ROW_BYTES),
        *table.read_neighbors(index),
        client.profile,
    )


def write_clients(writer: sqlite3.Connection, copies: Iterable[ClientCopy]) -> None:
    generation, iterator = read_generation(writer), iter(copies)
    while group := list(itertools.islice(iterator, ROWS_PER_STATEMENT)):
        values: list[object] = []
        for copy in group:
            table, _, index, *_ = copy[0]
            values += generation, table.federation_id, index, add_checksum(_ENCODER.encode(copy))
        # An upsert without a conflict target needs SQLite 3.35, and RHEL 9 has 3.34.
        writer.execute(
            "INSERT INTO clients (generation, federation_id, client_index, data) "
            f"VALUES {','.join(['(?,?,?,?)'] * len(group))} "
            "ON CONFLICT (generation, federation_id, client_index) DO UPDATE SET data = excluded.data",
            values,
        )


def read_clients(reader: sqlite3.Connection, federations: Mapping[int, Federation]) -> None:
    """Add the stored clients to `federations`, which are given by id. Raises `InvalidRowError`."""

    def get_table(_: type, federation_id: int) -> ClientTable:
        if federation_id != federation.federation_id:
            raise InvalidRowError(f"a row of table clients has the key of federation {federation.name!r}")
        return federation.table

    decoder, generation = msgspec.msgpack.Decoder(_StoredClient, dec_hook=get_table), read_generation(reader)
    query = "SELECT data FROM clients WHERE generation = ? AND federation_id = ? ORDER BY client_index"
    for federation in federations.values():
        table = federation.table
        for (data,) in reader.execute(query, (generation, federation.federation_id)):
            client, row, upload_ids, weights, profile = decoder.decode(verify_row("clients", data))
            if client.index != table.client_count:
                raise InvalidRowError(f"a row of table clients is missing before index {client.index}")
            if client.lower_boundaries == FIRST_SEQUENCE_BOUNDARY:  # All such clients share one tuple.
                client.lower_boundaries = FIRST_SEQUENCE_BOUNDARY
            federation.attach_client(client)
            table.write_bytes(client.index, 0, row)
            table.write_neighbors(client.index, upload_ids, weights)
            client.profile, client.partition = profile, client.stored_partition
        table.recount_clients()


def read_generation(connection: sqlite3.Connection) -> int:
    (data,) = connection.execute("SELECT data FROM main.client_generation").fetchone() or (None,)
    return decode_row("client_generation", data, int)


def write_generation(writer: sqlite3.Connection, generation: int) -> None:
    writer.execute("UPDATE main.client_generation SET data = ?", (encode_row(generation),))


def find_unused_generation(connection: sqlite3.Connection) -> int:
    """An import that has failed may have left rows above the current generation."""
    (last_generation,) = connection.execute("SELECT max(generation) FROM main.clients").fetchone()
    return max(int(last_generation or 0), read_generation(connection)) + 1


def delete_obsolete_rows(writer: sqlite3.Connection, federation_ids: Collection[int]) -> bool:
    """Delete up to `ROWS_PER_TRANSACTION`, and return whether more may remain.

    `federation_ids` are those of the stored state. No import of a snapshot may be in progress.
    """
    current_generation, remaining_count = read_generation(writer), ROWS_PER_TRANSACTION
    for generation, federation_id in _iterate_owners(writer):
        if generation != current_generation or federation_id not in federation_ids:
            remaining_count -= writer.execute(
                "DELETE FROM main.clients WHERE rowid IN "
                "(SELECT rowid FROM main.clients WHERE generation = ? AND federation_id = ? LIMIT ?)",
                (generation, federation_id, remaining_count),
            ).rowcount
            if not remaining_count:
                return True
    return False


def _iterate_owners(connection: sqlite3.Connection) -> Iterator[tuple[int, int]]:
    """Yield the distinct pairs of generation and federation id, with one seek in the index for each."""
    query = """
        WITH RECURSIVE owners (federation_id) AS (
            SELECT min(federation_id) FROM main.clients WHERE generation = :generation
            UNION ALL
            SELECT (
                SELECT min(federation_id) FROM main.clients
                WHERE generation = :generation AND federation_id > owners.federation_id
            ) FROM owners WHERE federation_id IS NOT NULL
        ) SELECT group_concat(federation_id) FROM owners
    """
    generation = -1
    next_query = "SELECT min(generation) FROM main.clients WHERE generation > ?"
    while (generation := connection.execute(next_query, (generation,)).fetchone()[0]) is not None:
        (text,) = connection.execute(query, {"generation": generation}).fetchone()
        yield from ((generation, int(each)) for each in text.split(","))
