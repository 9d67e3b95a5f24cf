"""Whether numba can store compiled kernels. Every cached kernel passes `cache=IS_CACHE_WRITABLE`."""

import numba


def _has_cache_directory() -> bool:
    """numba tries NUMBA_CACHE_DIR, `__pycache__` and the user's cache, and raises if none is writable."""
    try:
        numba.njit(cache=True)(_has_cache_directory)
    except RuntimeError:
        return False
    return True


IS_CACHE_WRITABLE = _has_cache_directory()
