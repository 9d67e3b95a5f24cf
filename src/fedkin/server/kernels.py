"""Compiles the numba kernels at start-up. Later, compilation would stall the event loop during a sync."""

import fcntl
from pathlib import Path

import numba
import numpy as np

from fedkin.attention import compile_attention_kernels
from fedkin.attention.blend import blend_parameters
from fedkin.protocol.schema import DTYPES, FLOAT_DTYPES, Schema, view_bytes


@numba.njit(cache=True)
def _mark_compiled() -> None:
    """Compiled last, so that its cache entry shows that all kernels have one."""


def compile_kernels() -> None:
    """Compile every kernel, which takes about 15 s once for each installation, or load it from the cache.

    Nodes that start together on one machine wait for the first one, so that only it compiles.
    """
    cache_directory = Path(str(_mark_compiled.stats.cache_path))
    with Path(__file__).open() as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if any(cache_directory.glob("*._mark_compiled-*.nbi")):
            fcntl.flock(lock_file, fcntl.LOCK_UN)
        parameters = {name: np.ones(4, DTYPES[name]) for name in FLOAT_DTYPES}
        schema = Schema.from_parameters(parameters)
        payload = schema.pack(parameters)
        blend_parameters(schema, [payload, view_bytes(payload.tobytes())], [0.5, 0.5])
        compile_attention_kernels()
        _mark_compiled()
