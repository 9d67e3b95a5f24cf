"""Keeps the upload quota across restarts, which a client's own load may cause."""

import asyncio
from pathlib import Path
from typing import Literal

import msgspec
import structlog

from fedkin.protocol.files import remove_temporary_files, write_atomically
from fedkin.server.http.rate_limits import UploadQuota

_FILE_NAME = "upload-quota.json"
_SAVE_INTERVAL_S = 5.0

_logger = structlog.get_logger()


class _Content(msgspec.Struct):
    format_version: Literal[1]
    used_bytes: dict[str, float]
    """By a hash of the client's key, so that the file names nobody."""
    bytes_per_day: int = 0
    """A changed quota starts unused. A lowered one would otherwise block a client for many days."""


class QuotaFile:
    """The file is not essential: if it cannot be read or written, the node serves on."""

    def __init__(self, quota: UploadQuota, data_path: Path) -> None:
        self._quota = quota
        self._path = data_path / _FILE_NAME
        self._saved_bytes: dict[str, float] = {}

    async def load_quota(self) -> None:
        try:
            await asyncio.to_thread(remove_temporary_files, self._path.parent, _FILE_NAME)
            content = msgspec.json.decode(await asyncio.to_thread(self._path.read_bytes), type=_Content)
        except FileNotFoundError:
            return
        except (OSError, msgspec.DecodeError) as error:
            _logger.warning("upload_quota_unreadable", cause=str(error))
            return
        self._saved_bytes = content.used_bytes
        if content.bytes_per_day == self._quota.bytes_per_day:
            self._quota.restore_used_bytes(content.used_bytes)

    async def save_quota(self) -> None:
        if (used_bytes := self._quota.export_used_bytes()) != self._saved_bytes:
            try:
                await asyncio.to_thread(
                    write_atomically,
                    self._path,
                    msgspec.json.encode(_Content(1, used_bytes, self._quota.bytes_per_day)),
                )
                self._saved_bytes = used_bytes
            except OSError as error:
                _logger.warning("upload_quota_unsaved", cause=str(error))

    async def run(self) -> None:
        while True:
            await asyncio.sleep(_SAVE_INTERVAL_S)
            await self.save_quota()
