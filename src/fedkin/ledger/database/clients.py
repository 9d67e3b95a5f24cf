"""The table `clients`: one row for each client, with the bytes of its columns.

A row is current if it has the current generation and its federation exists. So one small transaction can
replace or delete any number of clients, and later ones remove the obsolete rows.
See journal/ledger-checkpoints.md.
"""

import itertools
import sqlite3
from collections.abc import Collection, Iterable, Iterator, Mapping
from typing import NamedTuple, TypeAlias

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedkin.attention.table import WRITE_LOCK
from fedkin.ledger.client_table import ClientTable
from fedkin.ledger.client_view import FIRST_SEQUENCE_BOUNDARY
from fedkin.ledger.database.client_kernel import REQUEST_STRUCT, add_checksums, encode_rows
from fedkin.ledger.database.damage import InvalidRowError, decode_row, encode_row, verify_row
from fedkin.ledger.database.tables import ROWS_PER_STATEMENT
from fedkin.ledger.state import Client, Federation

ROWS_PER_TRANSACTION = 1024

_StoredClient: TypeAlias = tuple[Client, bytes, bytes, bytes, bytes]
"""With its row of `CLIENT_DTYPE`, its neighbors' upload ids and weights, and its profile."""

_ENCODER = msgspec.msgpack.Encoder(enc_hook=lambda table: table.federation_id)


class ClientCopies(NamedTuple):
    """Encoded rows that lack only their checksums."""

    keys: list[tuple[int, int]]
    """The federation id and the index of each client."""
    data: NDArray[np.uint8]
    offsets: NDArray[np.int64]


def copy_clients(clients: Iterable[Client]) -> ClientCopies:
    keys, requests, values = [], bytearray(), bytearray()
    with WRITE_LOCK:
        for client in clients:
            table, index, fields = client.table, client.index, _ENCODER.encode(client)
            profile = b"" if table.profiles.is_row_complete(index) else client.profile
            keys.append((table.federation_id, index))
            requests += REQUEST_STRUCT.pack(table.header_address, index, len(fields), len(profile))
            values += fields + profile
        return ClientCopies(keys, *encode_rows(bytes(requests), bytes(values)))


def compile_client_kernels() -> None:
    add_checksums(*copy_clients([])[1:])


def write_clients(writer: sqlite3.Connection, copies: ClientCopies, federation_ids: Collection[int]) -> None:
    """Write the copies whose federation is one of `federation_ids`."""
    add_checksums(copies.data, copies.offsets)
    generation, data = read_generation(writer), copies.data.data
    rows = [
        (generation, *key, data[start:stop])
        for key, (start, stop) in zip(copies.keys, itertools.pairwise(copies.offsets.tolist()), strict=True)
        if key[0] in federation_ids
    ]
    for start in range(0, len(rows), ROWS_PER_STATEMENT):
        group = rows[start : start + ROWS_PER_STATEMENT]
        # An upsert without a conflict target needs SQLite 3.35, and RHEL 9 has 3.34.
        writer.execute(
            "INSERT INTO clients (generation, federation_id, client_index, data) "
            f"VALUES {','.join(['(?,?,?,?)'] * len(group))} "
            "ON CONFLICT (generation, federation_id, client_index) DO UPDATE SET data = excluded.data",
            list(itertools.chain.from_iterable(group)),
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
            client.partition_sequence = client.stored_partition_sequence
        table.recount_clients()


def read_generation(connection: sqlite3.Connection) -> int:
    (data,) = connection.execute("SELECT data FROM main.client_generation").fetchone() or (None,)
    return decode_row("client_generation", data, int)


def write_generation(writer: sqlite3.Connection, generation: int) -> None:
    """SQLite skips an UPDATE that its cached page already has, which would keep damage on the disk."""
    writer.execute("DELETE FROM main.client_generation")
    writer.execute("INSERT INTO main.client_generation VALUES (?)", (encode_row(generation),))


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
    """Yield the distinct pairs of generation and federation id, with one seek in the index for each.

    A seek beside a damaged key can land too early, and the conditions with `+` then prevent an endless loop.
    """
    query = """
        WITH RECURSIVE owners (federation_id) AS (
            SELECT min(federation_id) FROM main.clients WHERE generation = :generation
            UNION ALL
            SELECT (
                SELECT min(federation_id) FROM main.clients
                WHERE generation = :generation AND federation_id > owners.federation_id
                    AND +federation_id > owners.federation_id
            ) FROM owners WHERE federation_id IS NOT NULL
        ) SELECT group_concat(federation_id) FROM owners
    """
    generation = -1
    next_query = "SELECT min(generation) FROM main.clients WHERE generation > ?1 AND +generation > ?1"
    while (generation := connection.execute(next_query, (generation,)).fetchone()[0]) is not None:
        (text,) = connection.execute(query, {"generation": generation}).fetchone()
        yield from ((generation, int(each)) for each in text.split(","))
