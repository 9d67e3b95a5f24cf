"""The compiled rules for uploads and models: credentials, durability, ids and versions.

`fedkin.ledger.rules.rounds` calls them, and handles the events that need Python objects.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedkin.attention.kernels import compile_short_kernel
from fedkin.attention.profiles import LINK_COUNT, PROFILE_DTYPE, PROFILE_SIZE, PROFILE_VERSION
from fedkin.attention.sketch import SKETCH_SIZE
from fedkin.attention.table import try_store_profile, view_array
from fedkin.ledger import row_types
from fedkin.ledger.row_types import (
    GROUP_SIZE,
    MAX_NEIGHBOR_COUNT,
    NO_MODEL,
    ROUND_NEIGHBOR_DTYPE,
    TABLE_HEADER_DTYPE,
    create_kernel_dtype,
)

# The low bits of a row's result are the index of its `Verdict`.
APPLIED, DUPLICATE, UNKNOWN_TARGET, CREDENTIAL_CHANGED, ATTEMPT_EXPIRED = 0, 1, 2, 4, 5
NOT_DURABLE, INPUT_EXPIRED, NOT_ACTIVE, INVALID, STORAGE_LIMIT, MODEL_REPLACED = 6, 7, 9, 10, 11, 12
VERDICT_MASK = 15
HAS_MODEL = 16
HAS_UNSTORED_PROFILE = 32
"""The caller must store the row's profile."""
HAS_SCANNED_INPUT = 64
"""The caller must add the model's inputs to the running expiry scan."""

CONTEXT_DTYPE = np.dtype(
    [
        # The kernel advances these.
        ("row_index", "<i8"),
        ("neighbor_offset", "<i8"),
        ("weight_offset", "<i8"),
        ("upload_count", "<i8"),
        ("model_count", "<i8"),
        ("input_count", "<i8"),
        ("last_upload_id", "<i8"),
        ("flags", "<i8"),  # The union of all results.
        # The caller has checked the sequence of this row, and reserved space for its neighbors.
        ("prepared_index", "<i8"),
        ("is_duplicate", "<i8"),
        ("gap_start", "<i8"),
        # The same for all rows.
        ("position", "<i8"),
        ("attempt_horizon", "<i8"),
        ("max_version", "<i8"),
        ("has_suffixes", "<i8"),
        ("received_at_s", "<f8"),
        # The fields of `RoundOptions`.
        ("is_durable", "<i8"),
        ("holder_mask", "<i8"),
        ("parity_count", "<i8"),
        ("target_mask", "<i8"),
        ("data_fragment_count", "<i8"),
        ("has_basis", "<i8"),
        ("has_upload", "<i8"),
        ("time_ms", "<i8"),
        ("node_index", "<i8"),
        ("omitted_weight", "<f8"),
    ]
)
_CLIENT_DTYPE = create_kernel_dtype(row_types.CLIENT_DTYPE)
_UPLOAD_DTYPE = create_kernel_dtype(row_types.UPLOAD_ROW_DTYPE)
_MODEL_DTYPE = create_kernel_dtype(row_types.MODEL_ROW_DTYPE)
_ROW_DTYPE = create_kernel_dtype(row_types.ROUND_ROW_DTYPE)
_CLIENT_BYTES, _ROW_BYTES = _CLIENT_DTYPE.itemsize, _ROW_DTYPE.itemsize
_NEIGHBOR_BYTES = ROUND_NEIGHBOR_DTYPE.itemsize
_UPLOAD_OFFSET = _CLIENT_DTYPE.fields["upload"][1]  # type: ignore[index]
_GROUP_BYTES = 8 * GROUP_SIZE
_FILTER_SIZE = 2**14
_MAX_COMPARED_COUNT = 8
_SKETCH_LIMIT = np.float32(2**51)


@compile_short_kernel
def apply_rows(
    directory: NDArray[np.void],
    context_data: bytearray,
    row_data: bytes,
    neighbor_data: bytes,
    weight_data: bytes,
    profile_data: bytes,
    results: bytearray,
    upload_output: bytearray,
    model_output: bytearray,
    id_output: bytearray,
    weight_output: bytearray,
) -> int:
    """Apply the rows from `row_index` on. Return the index of the first to prepare, or their count.

    Return -1, and change nothing, if the sizes of the columns differ. The caller holds `WRITE_LOCK`.
    """
    context: Any = np.frombuffer(context_data, CONTEXT_DTYPE)[0]
    if len(row_data) % _ROW_BYTES:
        return -1
    rows = np.frombuffer(row_data, _ROW_DTYPE)
    if context["prepared_index"] < 0 and not _has_sizes(
        rows, len(neighbor_data), len(weight_data), len(profile_data)
    ):
        return -1
    all_neighbors = np.frombuffer(neighbor_data, ROUND_NEIGHBOR_DTYPE)
    all_weights, profiles = np.frombuffer(weight_data, np.float64), np.frombuffer(profile_data, PROFILE_DTYPE)
    uploads, models = np.frombuffer(upload_output, _UPLOAD_DTYPE), np.frombuffer(model_output, _MODEL_DTYPE)
    input_ids, input_weights = np.frombuffer(id_output, np.int64), np.frombuffer(weight_output, np.float64)
    for index in range(context["row_index"], len(rows)):
        row, context["row_index"] = rows[index], index
        client_index, neighbor_count = np.int64(row["client_index"]), row["neighbor_count"]
        neighbors = all_neighbors[context["neighbor_offset"] :][: max(neighbor_count, 0)]
        weights = all_weights[context["weight_offset"] :][: neighbor_count + 1]
        entry_index = _find_entry(directory, row["federation_id"], client_index)
        if row["sequence"] < 1 or not _is_valid_profile(profiles[index]):
            result = INVALID
        elif entry_index < 0:
            result = UNKNOWN_TARGET
        else:
            entry = directory[entry_index]
            table = view_array(entry["header_address"], 1, TABLE_HEADER_DTYPE)[0]
            client = view_array(table["clients_address"], table["client_count"], _CLIENT_DTYPE)[client_index]
            if index != context["prepared_index"]:
                is_regular = (
                    row["sequence"] - 1 == client["last_sequence"] and not client["has_open_restore_mark"]
                )
                if (context["has_upload"] and not is_regular) or neighbor_count > table[
                    "group_count"
                ] * GROUP_SIZE:
                    return index
                context["is_duplicate"] = context["gap_start"] = 0
            result, is_latest = APPLIED, True
            if context["has_upload"]:
                result = _check_upload(context, entry, table, client, row)
                is_latest = result == APPLIED and _add_upload(context, entry, table, client, row, uploads)
            if (
                is_latest
                and neighbor_count != NO_MODEL
                and _accepts_model(context, entry, table, client, row, neighbors)
            ):
                result |= _add_model(context, entry, table, client, row, neighbors, weights)
                _append_model(context, client, neighbors, weights, models, input_ids, input_weights)
            elif not context["has_upload"]:
                result, is_latest = INPUT_EXPIRED, False
            if is_latest:
                client["has_profile"] = 1
                profile_address = np.intp(profiles.ctypes.data) + index * PROFILE_SIZE
                if context["has_suffixes"] or not _store_profile(
                    table, client, client_index, profile_address
                ):
                    result |= HAS_UNSTORED_PROFILE
        results[index] = result
        context["flags"] |= result
        context["neighbor_offset"] += len(neighbors)
        context["weight_offset"] += len(weights)
    return len(rows)


@compile_short_kernel
def _has_sizes(rows: Any, neighbor_bytes: int, weight_bytes: int, profile_bytes: int) -> bool:
    neighbor_count = weight_count = 0
    for row in rows:
        if not NO_MODEL <= row["neighbor_count"] <= MAX_NEIGHBOR_COUNT:
            return False
        neighbor_count += max(row["neighbor_count"], 0)
        weight_count += row["neighbor_count"] + 1
    return (
        neighbor_bytes == neighbor_count * _NEIGHBOR_BYTES
        and weight_bytes == weight_count * 8
        and profile_bytes == len(rows) * PROFILE_SIZE
    )


@compile_short_kernel
def _is_valid_profile(profile: Any) -> Any:
    """Whether `upgrade_profile` accepts it as one of the current version."""
    valid_count, sketch = 0, profile["sketch"]
    for index in range(SKETCH_SIZE):
        valid_count += abs(sketch[index]) < _SKETCH_LIMIT
    return (
        valid_count == SKETCH_SIZE
        and profile["version"] == PROFILE_VERSION
        and profile["link_count"] <= LINK_COUNT
    )


@compile_short_kernel
def _find_entry(directory: Any, federation_id: int, client_index: Any) -> int:
    """Return -1 unless the federation exists and has the client."""
    index = _search_sorted(directory["federation_id"], federation_id)
    if index < 0:
        return -1
    table = view_array(directory[index]["header_address"], 1, TABLE_HEADER_DTYPE)[0]
    return index if 0 <= client_index < table["client_count"] else -1


@compile_short_kernel
def _search_sorted(values: Any, value: int) -> int:
    """Return the index of `value`, or -1."""
    start, stop = 0, len(values)
    while start < stop:
        middle = (start + stop) // 2
        if values[middle] < value:
            start = middle + 1
        else:
            stop = middle
    return start if start < len(values) and values[start] == value else -1


@compile_short_kernel
def _check_upload(context: Any, entry: Any, table: Any, client: Any, row: Any) -> int:
    start_position = 0
    for index in range(8):
        start_position = start_position << 8 | np.int64(row["attempt_id"][index])  # type: ignore[assignment]
    if context["is_duplicate"]:
        return DUPLICATE
    if row["credential_generation"] != client["credential_generation"]:
        return CREDENTIAL_CHANGED
    if row["base_version"] < client["min_base_version"]:
        return MODEL_REPLACED
    # An upload that was refused in an earlier phase must stay refused if its record is appended again.
    if not 0 <= entry["first_attempt_position"] <= start_position:
        return NOT_ACTIVE
    if start_position < context["attempt_horizon"]:
        return ATTEMPT_EXPIRED
    if row["max_ordinal"] and row["max_ordinal"] <= table["upload_count"]:
        return STORAGE_LIMIT
    return APPLIED if context["is_durable"] else NOT_DURABLE


@compile_short_kernel
def _add_upload(context: Any, entry: Any, table: Any, client: Any, row: Any, uploads: Any) -> bool:
    """Return whether it has become the client's latest upload."""
    upload = uploads[context["upload_count"]]
    context["upload_count"] += 1
    context["last_upload_id"] += 1
    table["upload_count"] += 1
    upload["upload_id"], upload["sequence"] = context["last_upload_id"], row["sequence"]
    upload["federation_id"], upload["client_index"] = row["federation_id"], row["client_index"]
    upload["round_id"] = _mark_changed(context, entry, table, client)
    upload["ordinal"] = table["upload_count"]
    upload["received_at_s"], upload["gap_start"] = context["received_at_s"], context["gap_start"]
    upload["holder_mask"], upload["parity_count"] = context["holder_mask"], context["parity_count"]
    upload["target_mask"], upload["data_fragment_count"] = (
        context["target_mask"],
        context["data_fragment_count"],
    )
    for index in range(32):
        upload["digest"][index] = row["digest"][index]
    for index in range(16):
        upload["attempt_id"][index] = row["attempt_id"][index]
    client["last_sequence"] = max(client["last_sequence"], row["sequence"])
    if client["last_sequence"] > row["sequence"]:
        return False
    table["latest_count"] += client["upload"]["federation_id"] == 0
    client["upload"] = upload
    return True


@compile_short_kernel
def _mark_changed(context: Any, entry: Any, table: Any, client: Any) -> Any:
    """Return the round id."""
    round_id = context["position"] + entry["round_offset"]
    table["change_sum"] += round_id - client["changed_round_id"]
    client["changed_round_id"] = round_id
    return round_id


@compile_short_kernel
def _get_version(client: Any) -> Any:
    return client["model"]["version"] if client["model"]["federation_id"] else client["base_version"]


@compile_short_kernel
def _accepts_model(context: Any, entry: Any, table: Any, client: Any, row: Any, neighbors: Any) -> Any:
    """Whether the settings are unchanged, and no input is uncommitted, expired, revoked or erased."""
    clients = view_array(table["clients_address"], table["client_count"], _CLIENT_DTYPE)
    pinned_ids = view_array(entry["pinned_ids_address"], entry["pinned_id_count"], np.int64)
    erased_ids = view_array(entry["erased_ids_address"], entry["erased_id_count"], np.int64)
    if context["has_basis"]:
        if row["settings_generation"] != entry["settings_generation"]:
            return False
        for neighbor in neighbors:
            if not 0 <= neighbor["client_index"] < len(clients):
                return False
            owner = clients[neighbor["client_index"]]
            if not owner["has_token"] or neighbor["sequence"] <= owner["erased_sequence"]:
                return False
    for neighbor in neighbors:
        upload_id = neighbor["upload_id"]
        if upload_id > context["last_upload_id"] or (
            len(erased_ids) and _search_sorted(erased_ids, upload_id) >= 0
        ):
            return False
        if upload_id <= entry["upload_horizon"] and _search_sorted(pinned_ids, upload_id) < 0:
            return False
    return _get_version(client) <= context["max_version"]


@compile_short_kernel
def _add_model(
    context: Any, entry: Any, table: Any, client: Any, row: Any, neighbors: Any, weights: Any
) -> int:
    """Assign the next version to a model of the client's latest upload. Return the flags of the result."""
    model, flags = client["model"], HAS_MODEL
    model["version"], model["round_id"] = _get_version(client) + 1, context["position"]
    model["federation_id"], model["client_index"] = row["federation_id"], row["client_index"]
    model["own_upload_id"], model["neighbor_count"] = client["upload"]["upload_id"], len(neighbors)
    model["time_ms"], model["node_index"] = context["time_ms"], context["node_index"]
    model["omitted_weight"], client["self_weight"] = context["omitted_weight"], weights[0]
    for index in range(32):
        model["digest"][index] = row["model_digest"][index]
    client["has_erased_input"] = 0
    _mark_changed(context, entry, table, client)
    for start in range(0, len(neighbors), GROUP_SIZE):
        group_index, offset = start // GROUP_SIZE, np.int64(row["client_index"]) * _GROUP_BYTES
        group_ids = view_array(table["id_addresses"][group_index] + offset, GROUP_SIZE, np.int64)
        group_weights = view_array(table["weight_addresses"][group_index] + offset, GROUP_SIZE, np.float64)
        for index in range(min(GROUP_SIZE, len(neighbors) - start)):
            upload_id = neighbors[start + index]["upload_id"]
            group_ids[index], group_weights[index] = upload_id, weights[1 + start + index]
            if upload_id <= entry["scan_horizon"]:
                flags |= HAS_SCANNED_INPUT
    return flags


@compile_short_kernel
def _append_model(
    context: Any, client: Any, neighbors: Any, weights: Any, models: Any, input_ids: Any, input_weights: Any
) -> None:
    model_index, start = context["model_count"], context["input_count"]
    models[model_index] = client["model"]
    for index in range(len(neighbors)):
        input_ids[start + index] = neighbors[index]["upload_id"]
    for index in range(len(weights)):
        input_weights[start + model_index + index] = weights[index]
    context["model_count"], context["input_count"] = model_index + 1, start + len(neighbors)


@compile_short_kernel
def _store_profile(table: Any, client: Any, client_index: Any, profile_address: Any) -> bool:
    return try_store_profile(
        table["profile_header_address"],
        client_index,
        profile_address,
        client["upload"]["ordinal"],
        table["clients_address"] + client_index * _CLIENT_BYTES + _UPLOAD_OFFSET,
        client["has_token"] != 0,
    )


@compile_short_kernel
def find_inputs(
    header_address: int, sorted_ids: NDArray[np.int64], start: int, stop: int
) -> list[tuple[int, int]]:
    """Return the upload id and the client index for each use of one of `sorted_ids` in a current model.

    It scans the clients from `start` to below `stop`. The first input counts too, since that of a copied
    model is another client's upload.
    """
    table, uses = view_array(header_address, 1, TABLE_HEADER_DTYPE)[0], []
    clients = view_array(table["clients_address"], table["client_count"], _CLIENT_DTYPE)
    stop = min(stop, len(clients)) if len(sorted_ids) else 0
    may_match = np.zeros(_FILTER_SIZE, np.bool_)
    for upload_id in sorted_ids:
        may_match[upload_id & (_FILTER_SIZE - 1)] = True
    for client_index in range(start, stop):
        model = clients[client_index]["model"]
        upload_id = model["own_upload_id"]
        if (
            may_match[upload_id & (_FILTER_SIZE - 1)]
            and model["federation_id"]
            and _search_sorted(sorted_ids, upload_id) >= 0
        ):
            uses.append((upload_id, client_index))
    for group_index in range(table["group_count"]):
        all_ids = view_array(table["id_addresses"][group_index], stop * GROUP_SIZE, np.int64)
        upload_ids = all_ids.reshape(stop, GROUP_SIZE)
        for client_index in range(start, stop):
            if len(sorted_ids) <= _MAX_COMPARED_COUNT:  # Unlike lookups in the filter, this vectorizes.
                match_count = 0
                for other_index in range(len(sorted_ids)):
                    for index in range(GROUP_SIZE):
                        match_count += upload_ids[client_index, index] == sorted_ids[other_index]
                if not match_count:
                    continue
            for index in range(GROUP_SIZE):
                upload_id = upload_ids[client_index, index]
                if (
                    may_match[upload_id & (_FILTER_SIZE - 1)]
                    and group_index * GROUP_SIZE + index < clients[client_index]["model"]["neighbor_count"]
                    and _search_sorted(sorted_ids, upload_id) >= 0
                ):
                    uses.append((upload_id, client_index))
    return uses
