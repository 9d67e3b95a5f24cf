"""Blends the parts of a request with one release of the GIL, for which a loaded node waits long."""

import numba
import numpy as np
from numba import types
from numpy.typing import NDArray

from fedkin.attention.blend import blend_row
from fedkin.compiled.kernel_cache import IS_CACHE_WRITABLE
from fedkin.compiled.memory import Integers


@numba.njit((types.int64[:, ::1], types.uintp[::1], types.float64[::1]), nogil=True, cache=IS_CACHE_WRITABLE)
def blend_ranges(rows: Integers, addresses: NDArray[np.uintp], weights: NDArray[np.float64]) -> None:
    """A row has the address of a blend program, that of its output, and the range of its inputs."""
    for row in rows:
        blend_row(row[0], addresses[row[2] : row[3]], weights[row[2] : row[3]], row[1])
