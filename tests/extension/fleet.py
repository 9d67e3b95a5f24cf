"""A model in three shapes, and a check of a model against its lineage that shares no code with the nodes."""

import numpy as np

from fedkin.client.admin.audit import audit_model

EQUAL_WEIGHTS = {"weighting_rule": "fedamp", "rule_parameters": {"sigma": 1e9, "alpha": 1e9 / 8}}
SIZES = [
    {"embedding": (300, 9), "output": (100,), "steps": (2,)},
    {"embedding": (301, 9), "output": (100,), "steps": (2,)},  # Its slices are as large as the first shape's.
    {"embedding": (2000, 9), "head": (40, 3), "output": (100,), "steps": (3,), "bn.running_var": (5,)},
]


def create_parameters(shape_index, seed=None):
    """Return the initial parameters of a shape, or with a `seed` trained ones."""
    parameters = {}
    for name, size in SIZES[shape_index].items():
        values = np.random.default_rng(len(name)).normal(size=size)
        if seed is not None:
            values += 1 + np.random.default_rng([len(name), seed]).normal(size=size) / 10
        parameters[name] = (10 * values).astype(np.int64) if name == "steps" else values.astype(np.float32)
    return parameters


def get_sizes(parameters):
    return {name: array.shape for name, array in parameters.items()}


def check_model(admin, federation, client_id, model, shape_index):
    """Assert that `model` is the weighted sum of its inputs, each with the initial values that it lacks."""
    assert get_sizes(model.cloud_parameters) == SIZES[shape_index]
    audit = audit_model(admin, federation, client_id, model.version)
    assert (audit.problems, audit.recomputed_digest) == ([], model.digest)
    uploads = [admin.get_upload(federation, each.client_id, each.sequence) for each in model.lineage]
    is_exact = admin.get_federation(federation).settings.encoding == "float32"
    for name, initial in create_parameters(shape_index).items():
        expected = 0
        for entry, upload in zip(model.lineage, uploads, strict=True):
            rows = upload.get(name, initial[:0])[: len(initial)]
            expected += entry.weight * np.concatenate([rows, initial[len(rows) :]]).astype(np.float64)
        expected = uploads[0][name] if name == "steps" else expected.astype(np.float32)
        np.testing.assert_allclose(model.cloud_parameters[name], expected, 0, 0 if is_exact else 0.04)
    return {SIZES.index(get_sizes(upload)) for upload in uploads}
