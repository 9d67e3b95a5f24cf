"""The layouts of the ledger's arrays. `Upload`, `Model` and `ClientRow` describe most of the fields."""

import struct

import numpy as np

UPLOAD_ROW_DTYPE = np.dtype(
    [
        ("upload_id", "<i8"),
        ("federation_id", "<i8"),
        ("sequence", "<i8"),
        ("round_id", "<i8"),
        ("ordinal", "<i8"),
        ("received_at_s", "<f8"),
        ("gap_start", "<i8"),
        ("digest", "V32"),
        ("attempt_id", "V16"),
        ("client_index", "<i4"),
        ("holder_mask", "<u4"),
        ("target_mask", "<u4"),
        ("parity_count", "<u2"),
        ("data_fragment_count", "<u2"),
    ]
)
MODEL_ROW_DTYPE = np.dtype(
    [
        ("federation_id", "<i8"),
        ("version", "<i8"),
        ("round_id", "<i8"),
        ("own_upload_id", "<i8"),
        ("time_ms", "<i8"),
        ("omitted_weight", "<f8"),
        ("digest", "V32"),
        ("client_index", "<i4"),
        ("neighbor_count", "<u2"),
        ("node_index", "<i2"),  # -1 for None.
    ]
)
CLIENT_DTYPE = np.dtype(
    [
        ("has_token", "<i8"),
        ("erased_sequence", "<i8"),
        ("credential_generation", "<i8"),
        ("last_sequence", "<i8"),  # The highest used one, or 0.
        ("has_open_restore_mark", "<i8"),  # Whether it has a `RestoreMark` without `next_sequence`.
        ("base_version", "<i8"),
        ("min_base_version", "<i8"),
        ("replaced_upload_id", "<i8"),
        ("has_erased_input", "<i8"),
        ("changed_round_id", "<i8"),
        ("has_profile", "<i8"),
        ("self_weight", "<f8"),
        ("upload", UPLOAD_ROW_DTYPE),  # This and `model` are absent if their `federation_id` is 0.
        ("model", MODEL_ROW_DTYPE),
    ]
)

MAX_NEIGHBOR_COUNT = 256
GROUP_SIZE = 32
"""The neighbors of the current models are stored in groups of this many.

A group has one array for upload ids and one for weights, so that an erasure's scan reads no weights.
"""
TABLE_HEADER_DTYPE = np.dtype(
    [
        ("client_count", "<i8"),
        ("upload_count", "<i8"),
        ("latest_count", "<i8"),
        ("change_sum", "<i8"),
        ("clients_address", "<i8"),
        ("profile_header_address", "<i8"),
        ("group_count", "<i8"),
        ("id_addresses", "<i8", MAX_NEIGHBOR_COUNT // GROUP_SIZE),
        ("weight_addresses", "<i8", MAX_NEIGHBOR_COUNT // GROUP_SIZE),
    ]
)
DIRECTORY_DTYPE = np.dtype(
    [
        ("federation_id", "<i8"),
        ("header_address", "<i8"),
        ("pinned_ids_address", "<i8"),
        ("pinned_id_count", "<i8"),
        ("erased_ids_address", "<i8"),
        ("erased_id_count", "<i8"),
        # The fields of `DirectoryEntry`.
        ("first_attempt_position", "<i8"),
        ("round_offset", "<i8"),
        ("settings_generation", "<i8"),
        ("upload_horizon", "<i8"),
        ("scan_horizon", "<i8"),
        ("expired_at_s", "<f8"),
        ("expiry_interval_s", "<f8"),
        ("paused_until_s", "<f8"),
    ]
)

ROUND_ROW_DTYPE = np.dtype(
    [
        ("federation_id", "<i8"),
        ("credential_generation", "<i8"),
        ("sequence", "<i8"),
        ("settings_generation", "<i8"),  # At the choice of the neighbors. See `BlendBasis`.
        ("max_ordinal", "<i8"),  # The highest that `max_storage_bytes` allows the upload, or 0 for any.
        ("base_version", "<i8"),  # The version that the upload was trained from.
        ("digest", "V32"),
        ("attempt_id", "V16"),
        ("model_digest", "V32"),
        ("client_index", "<i4"),
        ("neighbor_count", "<i4"),  # `NO_MODEL` for an upload without a model.
    ]
)
NO_MODEL = -1
ROUND_NEIGHBOR_DTYPE = np.dtype([("upload_id", "<i8"), ("sequence", "<i8"), ("client_index", "<i4")])


def create_kernel_dtype(dtype: np.dtype[np.void]) -> np.dtype[np.void]:
    """Return the same layout with arrays of bytes for the raw fields, which Numba does not support."""
    fields = [(name, dtype[name]) for name in dtype.names or ()]
    return np.dtype(
        [
            (name, create_kernel_dtype(each) if each.names else ("u1", each.itemsize))
            if each.kind == "V"
            else (name, each)
            for name, each in fields
        ]
    )


def create_struct(dtype: np.dtype[np.void], names: tuple[str, ...] = ()) -> struct.Struct:
    """Return the same layout for single rows, which `struct` converts several times faster than NumPy.

    With `names`, all other fields are padding.
    """
    codes, text = {"i8": "q", "f8": "d", "i4": "i", "u4": "I", "i2": "h", "u2": "H"}, "<"
    for name in dtype.names or ():
        size = dtype[name].itemsize
        text += f"{size}x" if names and name not in names else codes.get(dtype[name].str[1:], f"{size}s")
    return struct.Struct(text)
