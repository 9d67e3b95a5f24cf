"""The memory that a federation's earlier shapes need."""

import tracemalloc

import numpy as np
import pytest

from fedkin.ledger.rules.validation import check_definition
from fedkin.protocol.messages import FederationSettings, Shape
from fedkin.protocol.schema import TensorSpec, compute_digest

SIZE = 2**18
SHAPE_COUNT = 20


@pytest.mark.parametrize("is_extension", [False, True])
def test_definition_check_needs_no_copy_of_each_earlier_shape(is_extension):
    payload = np.arange(SIZE + SHAPE_COUNT, dtype="f4").tobytes()
    *earlier, newest = (
        Shape([TensorSpec("w", "F32", (size,))], compute_digest(payload[: 4 * size]))
        for size in range(SIZE + 1, SIZE + SHAPE_COUNT + 1)
    )
    settings = FederationSettings()
    tracemalloc.start()
    try:
        check_definition(newest.tensors, payload, settings, earlier, is_extension=is_extension)
        _, peak_bytes = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert peak_bytes < 5 * len(payload)
    with pytest.raises(ValueError, match="initial parameters differ"):
        check_definition(newest.tensors, bytes(len(payload)), settings, earlier, is_extension=is_extension)
