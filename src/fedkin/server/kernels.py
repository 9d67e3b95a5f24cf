"""Compiles the numba kernels at start-up. Later, compilation would stall the event loop during a sync."""

from contextlib import closing
from pathlib import Path

import numba
import numpy as np

from fedkin.attention import Sketcher, compile_attention_kernels
from fedkin.compiled.kernel_cache import IS_CACHE_WRITABLE
from fedkin.protocol.file_lock import FileLock
from fedkin.protocol.int8 import Int8Schema
from fedkin.protocol.schema import DTYPES, FLOAT_DTYPES, Schema, view_bytes


@numba.njit(cache=IS_CACHE_WRITABLE)
def _probe_cache() -> None:
    """Compiled under the same lock as the kernels, so a cache hit means that they were compiled too."""


def get_cache_directory() -> Path:
    """numba has one directory for each package. This is the server's."""
    return Path(str(_probe_cache.stats.cache_path))


def compile_kernels() -> None:
    """Compile every kernel, which takes about a minute once for each installation, or load the cache.

    Nodes that start together on one machine wait for the first one, so that only it compiles. A kernel
    with a signature is compiled on import, so call this before importing any other module of the server.
    """
    if IS_CACHE_WRITABLE:
        # numba initializes itself for a second at its first use, for which no other node should wait.
        numba.njit("void()")(lambda: None)
        with closing(FileLock.acquire(get_cache_directory())):
            _probe_cache()
            if not _probe_cache.stats.cache_hits:
                _call_kernels()
    _call_kernels()


def _call_kernels() -> None:
    import fedkin.server.http
    import fedkin.server.runtime.heap_prefault  # noqa: F401
    from fedkin.attention.blend import blend_parameters, blend_stream
    from fedkin.attention.inspection import inspect_payloads
    from fedkin.compiled.memory import get_address
    from fedkin.ledger.database.clients import compile_client_kernels
    from fedkin.ledger.rules.retention import compile_expiry_kernels
    from fedkin.ledger.rules.rounds import compile_round_kernels

    parameters = {name: np.ones(4, DTYPES[name]) for name in [*FLOAT_DTYPES, "U8"]}
    schema = Schema.from_parameters(parameters)
    payload = schema.pack(parameters)
    blend_parameters(schema, [payload, view_bytes(payload.tobytes())], [0.5, 0.5])
    blend_stream(schema, 0, [get_address(payload)] * 2, np.full(2, 0.5), np.empty_like(payload))
    encoded_schema = Int8Schema(schema, payload)
    encoded = encoded_schema.encode(parameters, "", 1)
    blend_parameters(encoded_schema, [encoded, encoded], [0.5, 0.5])
    Sketcher(encoded_schema, payload).compute_sketch(encoded)
    compile_attention_kernels()
    inspect_payloads([Sketcher(schema, payload)], [payload])
    compile_round_kernels()
    compile_expiry_kernels()
    compile_client_kernels()
