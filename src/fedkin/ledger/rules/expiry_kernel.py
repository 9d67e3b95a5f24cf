"""One step of an expiry scan, compiled so that it keeps the GIL. See journal/ledger-gil.md."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedkin.attention.kernels import compile_short_kernel
from fedkin.attention.table import view_array
from fedkin.ledger.row_types import CLIENT_DTYPE, GROUP_SIZE, TABLE_HEADER_DTYPE, create_kernel_dtype

_CLIENT_DTYPE = create_kernel_dtype(CLIENT_DTYPE)
_MAX_OWN_ID_COUNT = 3


@compile_short_kernel
def list_referenced_ids(header_address: int, start: int, stop: int, max_upload_id: int) -> NDArray[np.int64]:
    """Return the ids up to `max_upload_id` of the uploads that a range of clients needs, with repetitions.

    Those are each latest upload, one that a rollback has replaced, and the inputs of each current model.
    """
    table: Any = view_array(header_address, 1, TABLE_HEADER_DTYPE)[0]
    clients = view_array(table["clients_address"], table["client_count"], _CLIENT_DTYPE)[start:stop]
    upload_ids, count = (
        np.empty(len(clients) * (_MAX_OWN_ID_COUNT + table["group_count"] * GROUP_SIZE), np.int64),
        0,
    )
    for offset in range(len(clients)):
        client = clients[offset]
        upload, model, replaced_id = client["upload"], client["model"], client["replaced_upload_id"]
        for upload_id, is_referenced in (
            (upload["upload_id"], upload["federation_id"] != 0),
            (model["own_upload_id"], model["federation_id"] != 0),
            (replaced_id, replaced_id != 0 and upload["sequence"] < client["last_sequence"]),
        ):
            upload_ids[count] = upload_id
            count += is_referenced and upload_id <= max_upload_id
        for index in range(model["neighbor_count"]):
            group = view_array(
                table["id_addresses"][index // GROUP_SIZE], (table["client_count"], GROUP_SIZE), np.int64
            )
            upload_ids[count] = upload_id = group[start + offset, index % GROUP_SIZE]
            count += upload_id <= max_upload_id
    referenced_ids: NDArray[np.int64] = upload_ids[:count]
    return referenced_ids


@compile_short_kernel
def merge_ids(sorted_data: bytes, new_ids: NDArray[np.int64], other_data: bytes) -> NDArray[np.int64]:
    """Return the sorted union. Both `bytes` are int64, and only those of `sorted_data` are distinct."""
    old_ids = np.frombuffer(sorted_data, np.int64)
    added_ids = np.concatenate((new_ids, np.frombuffer(other_data, np.int64)))
    added_ids.sort()
    merged, count, old_index = np.empty(len(old_ids) + len(added_ids), np.int64), 0, 0
    for upload_id in added_ids:
        while old_index < len(old_ids) and old_ids[old_index] <= upload_id:
            merged[count], count, old_index = old_ids[old_index], count + 1, old_index + 1
        if not count or merged[count - 1] != upload_id:
            merged[count], count = upload_id, count + 1
    for index in range(old_index, len(old_ids)):
        merged[count], count = old_ids[index], count + 1
    return merged[:count]
