"""Where numba stores compiled kernels. Every cached kernel passes `cache=IS_CACHE_WRITABLE`.

numba compiles imported constants and callees into a kernel, but validates its cache by the kernel's own file
alone. So a kernel's cache files are named after all sources that it imports. See journal/kernel-cache.md.
"""

import os
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any, BinaryIO, Self

import numba
from numba.core import caching
from numba.core.caching import CacheImpl

from fedkin.compiled.source_digest import PACKAGE_DIRECTORY, compute_source_digest

_LOCATOR_CLASSES: list[Any] = CacheImpl._locator_classes
_NUMBA_LOCATOR_CLASSES = tuple(_LOCATOR_CLASSES)
_NumbaCacheFile: Any = caching.IndexDataCacheFile


class _SourceDigestLocator:
    """Wraps the locator that numba would choose, for this package's kernels only."""

    def __init__(self, locator: Any, source_path: Path) -> None:
        self._locator = locator
        self._source_digest = compute_source_digest(source_path)

    def __getattr__(self, name: str) -> Any:
        return getattr(self._locator, name)

    @classmethod
    def from_function(cls, function: Callable[..., Any], source_file: str) -> Self | None:
        if Path(source_file).is_relative_to(PACKAGE_DIRECTORY):
            for locator_class in _NUMBA_LOCATOR_CLASSES:
                if locator := locator_class.from_function(function, source_file):
                    return cls(locator, Path(source_file))
        return None

    def get_disambiguator(self) -> str:
        """numba puts it into the names of the kernel's index and data files."""
        return f"{self._locator.get_disambiguator()}-{self._source_digest}"


class _DurableCacheFile(_NumbaCacheFile):  # type: ignore[misc]
    """numba neither syncs its files nor expects damaged ones, so a power loss would fail each start."""

    def load(self, key: object) -> Any:
        with suppress(Exception):  # Unpickling can raise any type. The kernel is compiled and saved again.
            return super().load(key)
        return None

    def save(self, key: object, data: object) -> None:
        with suppress(OSError):  # On a full disk, the next start compiles again.
            super().save(key, data)

    def _load_index(self) -> Any:
        with suppress(Exception):
            return super()._load_index()
        return {}

    @contextmanager
    def _open_for_write(self, path: str) -> Iterator[BinaryIO]:
        with super()._open_for_write(path) as file:
            yield file
            file.flush()
            os.fsync(file.fileno())


def _has_cache_directory() -> bool:
    """numba tries NUMBA_CACHE_DIR, `__pycache__` and the user's cache, and raises if none is writable."""
    try:
        numba.njit(cache=True)(_has_cache_directory)
    except RuntimeError:
        return False
    return True


_LOCATOR_CLASSES.insert(0, _SourceDigestLocator)
caching.IndexDataCacheFile = _DurableCacheFile  # type: ignore[misc]
IS_CACHE_WRITABLE = _has_cache_directory()
