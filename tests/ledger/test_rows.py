"""Uploads and models survive the conversion to arrays."""

import numpy as np

from fedkin.ledger import rows
from fedkin.ledger.records import Blend
from fedkin.ledger.state import Model, Upload


def test_uploads_keep_every_field_and_trailing_zero_bytes():
    uploads = [
        Upload(7, "a", "x", 2**62, 9, "ab" + "00" * 31, b"\x01" + bytes(15), 3, 4, 1.5, 5, 6, 2**31 - 1, 8),
        Upload(8, "a", "x", 1, 9, "cd" * 32, b"", 0, 5, 2.5),
    ]
    batch = rows.create_upload_rows(uploads, [1, 1], [0, 0])
    assert [rows.create_upload(row, "a", "x") for row in batch] == uploads


def test_selected_models_keep_their_neighbors_and_weights():
    random = np.random.default_rng(0)
    models = []
    for index, count in enumerate([3, 0, 5, 1]):
        inputs = random.integers(1, 99, count).tobytes(), random.random(count + 1).tobytes()
        models.append(Model("a", "x", index + 1, 4, 5, Blend("ef" * 32, *inputs, 0.25, index or None), 6))
    batch = rows.concatenate_model_rows([rows.create_model_rows([model], [1], [0]) for model in models])
    selected = batch.select_rows(np.array([3, 1, 2]))
    assert rows.create_models(selected, ["a"] * 3, ["x"] * 3) == [models[3], models[1], models[2]]
