"""The fields of an upload and of a model as array rows. `Upload` and `Model` describe them."""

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
