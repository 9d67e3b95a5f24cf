"""`Client`: a view of one row of a `ClientTable`, with the fields that no regular sync uses."""

from typing import Any

import msgspec

from fedkin.attention.profiles import upgrade_profile
from fedkin.attention.table import WRITE_LOCK
from fedkin.ledger.client_row import ClientQueries, ClientRow, Model, RefusedUpload, RestoreMark, Upload
from fedkin.ledger.client_table import (
    MODEL_OFFSET,
    ROW_BYTES,
    ROW_WORDS,
    SELF_WEIGHT_OFFSET,
    UPLOAD_OFFSET,
    ClientTable,
    get_offset,
)
from fedkin.ledger.packing import (
    MODEL_STRUCT,
    UPLOAD_STRUCT,
    pack_model,
    pack_upload,
    unpack_model,
    unpack_upload,
)
from fedkin.protocol.messages import Replacement

FIRST_SEQUENCE_BOUNDARY = (1,)
_WRITABLE_FIELDS = [name for name in ClientRow.__struct_fields__[2:] if name != "max_late_sequence"]


def _create_column(*path: str) -> Any:
    """Return a property for a field of `CLIENT_DTYPE` that has 8 bytes."""
    word = get_offset(*path) // 8

    def get_value(client: "Client") -> int:
        return client.table.words[client.index * ROW_WORDS + word]

    def set_value(client: "Client", value: int) -> None:
        client.table.words[client.index * ROW_WORDS + word] = value

    return property(get_value, set_value)


class Client(msgspec.Struct, ClientQueries, array_like=True, gc=False):
    """It has the attributes of `ClientRow`. Each read of `upload` or `model` creates a new object.

    Checkpoints store its fields, so they must be immutable, and a new one must be last and have a default.
    """

    table: ClientTable
    client_id: str
    index: int
    stored_token_hash: str | None = None
    stored_restore_mark: RestoreMark | None = None
    lower_boundaries: tuple[int, ...] = FIRST_SEQUENCE_BOUNDARY
    """`used_sequences` without its last element, which is the only one that a regular sync changes."""
    credential_time_ms: int = 0
    erased_time_ms: int = 0
    retired_token_prefixes: tuple[str, ...] = ()
    erasure_base_version: int = 0
    has_unread_rollback: bool = False
    replacements: tuple[Replacement, ...] = ()
    stored_partition: str = ""
    partition_time_ms: int = 0
    erasure_floor_version: int | None = None
    initial_versions: tuple[int, ...] = ()
    stored_partition_sequence: int = 0
    refused_uploads: tuple[RefusedUpload, ...] = ()

    credential_generation = _create_column("credential_generation")
    base_version = _create_column("base_version")
    replaced_upload_id = _create_column("replaced_upload_id")
    max_late_sequence = None
    _changed_round_id = _create_column("changed_round_id")
    _min_base_version = _create_column("min_base_version")
    _has_token = _create_column("has_token")
    _erased_sequence = _create_column("erased_sequence")
    _last_sequence = _create_column("last_sequence")
    _has_open_restore_mark = _create_column("has_open_restore_mark")
    _has_erased_input = _create_column("has_erased_input")
    _has_profile = _create_column("has_profile")
    _has_model = _create_column("model", "federation_id")
    _model_version = _create_column("model", "version")

    @property
    def version(self) -> int:
        version: int = self._model_version if self._has_model else self.base_version
        return version

    @property
    def changed_round_id(self) -> int:
        round_id: int = self._changed_round_id
        return round_id

    @changed_round_id.setter
    def changed_round_id(self, round_id: int) -> None:
        self.table.change_sum += round_id - self._changed_round_id
        self._changed_round_id = round_id

    @property
    def min_base_version(self) -> int:
        version: int = self._min_base_version
        return version

    @min_base_version.setter
    def min_base_version(self, version: int) -> None:
        """Assign `profile` after the end of a fence."""
        self._min_base_version = version
        if self.is_fenced:
            self.table.profiles.set_inclusion(self.index, False)

    @property
    def partition(self) -> str:
        return self.stored_partition

    @partition.setter
    def partition(self, partition: str) -> None:
        self.stored_partition = partition
        self.table.profiles.set_partition(self.index, partition)

    @property
    def partition_sequence(self) -> int:
        return self.stored_partition_sequence

    @partition_sequence.setter
    def partition_sequence(self, sequence: int) -> None:
        if sequence or self.stored_partition_sequence:
            self.stored_partition_sequence = self.table.partition_sequences[self.index] = sequence
            self.update_inclusion()

    def update_inclusion(self) -> None:
        if self._has_profile:
            self.table.profiles.set_inclusion(self.index, self.table.can_be_neighbor(self.index))

    @property
    def token_hash(self) -> str | None:
        return self.stored_token_hash

    @token_hash.setter
    def token_hash(self, token_hash: str | None) -> None:
        self.stored_token_hash, self._has_token = token_hash, bool(token_hash)
        self.update_inclusion()

    @property
    def restore_mark(self) -> RestoreMark | None:
        return self.stored_restore_mark

    @restore_mark.setter
    def restore_mark(self, mark: RestoreMark | None) -> None:
        self.stored_restore_mark = mark
        self._has_open_restore_mark = mark is not None and mark.next_sequence is None

    @property
    def used_sequences(self) -> tuple[int, ...]:
        with WRITE_LOCK:
            return (*self.lower_boundaries, last + 1) if (last := self._last_sequence) else ()

    @used_sequences.setter
    def used_sequences(self, boundaries: tuple[int, ...]) -> None:
        *lower, stop = boundaries or (1, 1)
        self.lower_boundaries = FIRST_SEQUENCE_BOUNDARY if lower == [1] else tuple(lower)
        self._last_sequence = stop - 1

    @property
    def erased_sequence(self) -> int:
        sequence: int = self._erased_sequence
        return sequence

    @erased_sequence.setter
    def erased_sequence(self, sequence: int) -> None:
        self._erased_sequence = sequence
        (self.table.erased_indexes.add if sequence else self.table.erased_indexes.discard)(self.index)

    @property
    def has_erased_input(self) -> bool:
        return bool(self._has_erased_input)

    @has_erased_input.setter
    def has_erased_input(self, value: bool) -> None:
        self._has_erased_input = value

    @property
    def upload(self) -> Upload | None:
        with WRITE_LOCK:
            values = UPLOAD_STRUCT.unpack_from(self.table.data, self.index * ROW_BYTES + UPLOAD_OFFSET)
        return unpack_upload(values, self.table.federation, self.client_id) if values[1] else None

    @upload.setter
    def upload(self, upload: Upload | None) -> None:
        """Assign `profile` afterwards."""
        self.table.write_upload(
            self.index, pack_upload(upload, self.table.federation_id, self.index) if upload else None
        )

    @property
    def model(self) -> Model | None:
        table, index = self.table, self.index
        with WRITE_LOCK:
            if not (values := MODEL_STRUCT.unpack_from(table.data, index * ROW_BYTES + MODEL_OFFSET))[0]:
                return None
            upload_ids, weights = table.read_neighbors(index)
            weights = table.read_bytes(index, SELF_WEIGHT_OFFSET, 8) + weights
        return unpack_model(values, upload_ids, weights, table.federation, self.client_id)

    @model.setter
    def model(self, model: Model | None) -> None:
        if model:
            data = pack_model(model, self.table.federation_id, self.index)
            self.table.write_model(self.index, data, model.blend.neighbor_upload_ids, model.blend.weights)
        else:
            self.table.write_model(self.index, None, b"", bytes(8))

    @property
    def profile(self) -> bytes:
        """It is stored once, in the table that attention reads, and is always of the current version."""
        return self.table.profiles.get_profile(self.index) if self._has_profile else b""

    @profile.setter
    def profile(self, profile: bytes) -> None:
        self._has_profile = bool(profile)
        if profile:
            self.table.store_profile(self.index, upgrade_profile(self.index, profile))
        elif self._last_sequence:
            self.table.profiles.erase_client(self.index)
        else:
            self.table.profiles.set_inclusion(self.index, False)

    def get_row(self) -> ClientRow:
        """Return a copy, which later records do not change."""
        with WRITE_LOCK:
            return ClientRow(*(getattr(self, name) for name in ClientRow.__struct_fields__))

    def set_row(self, row: ClientRow) -> None:
        """`row` must have passed `check_client`."""
        for name in _WRITABLE_FIELDS:
            setattr(self, name, getattr(row, name))

    def __copy__(self) -> ClientRow:
        return self.get_row()

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Client) and self.get_row() == other.get_row()

    def __ne__(self, other: object) -> bool:
        return not self == other

    def __repr__(self) -> str:
        return repr(self.get_row())
