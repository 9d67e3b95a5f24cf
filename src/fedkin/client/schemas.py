"""One schema for all clients of a federation in a process. With `int8` it holds the initial parameters."""

import functools
import weakref

from fedkin.protocol.int8 import Int8Schema
from fedkin.protocol.schema import Bytes, Schema, TensorSpec, compute_digest

_encoded_schemas: weakref.WeakValueDictionary[tuple[Schema, str], Int8Schema] = weakref.WeakValueDictionary()


def get_schema(tensors: tuple[TensorSpec, ...], initial_payload: Bytes | None = None) -> Schema:
    """Return the schema of the declared `tensors`, or with `initial_payload` that of their `int8` blocks."""
    declared = _get_declared_schema(tensors)
    if initial_payload is None:
        return declared
    key = declared, compute_digest(initial_payload)
    # The caller may change `initial_payload`, which backs the arrays of version 0.
    return _encoded_schemas.get(key) or _encoded_schemas.setdefault(
        key, Int8Schema(declared, initial_payload.tobytes())
    )


@functools.lru_cache(maxsize=16)
def _get_declared_schema(tensors: tuple[TensorSpec, ...]) -> Schema:
    return Schema(tensors)
