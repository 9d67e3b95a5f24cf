"""Decides which cycles the agent skips because its inputs are unchanged. See journal/idle-agent.md.

It imports no JAX and parses no sales, which is what makes an idle cycle short.
"""

import datetime
import hashlib
import secrets
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

import msgspec
import polars as pl

from fedkin.client.client import Client
from fedkin.forecast.agent_state import save_file
from fedkin.forecast.sales import SalesTable
from fedkin.forecast.sales.options import SalesOptions
from fedkin.protocol.errors import ConfigurationError, FedkinError

SETTLING_CYCLE_COUNT = 8
"""After a change of the inputs, this many cycles in a row train and sync."""
REFRESH_INTERVAL_CYCLE_COUNT = 8
"""From then on one in this many does, to exchange what the store and its neighbors have learned."""


class _CycleRecord(msgspec.Struct, frozen=True):
    input_digest: str = ""
    output_digest: str = ""
    unchanged_count: int = 0
    """The number of cycles with these inputs that synced or were idle."""
    version: int = 0


class CycleCounter:
    """Counts the cycles with equal inputs. If its file is unusable, no cycle is idle."""

    def __init__(self, state_directory: Path, input_digest: str, output_paths: Sequence[Path]) -> None:
        self._path, self._output_paths = state_directory / "cycles.msgpack", output_paths
        self._record = _CycleRecord(input_digest)
        with suppress(OSError, msgspec.DecodeError):
            record = msgspec.msgpack.decode(self._path.read_bytes(), type=_CycleRecord)
            if record.input_digest == input_digest:
                self._record = record

    @property
    def version(self) -> int:
        """The version that the last sync returned."""
        return self._record.version

    def try_skip_cycle(self, client: Client) -> bool:
        """Return whether this cycle is idle, and count it if so.

        A status request shows whether the operator has replaced the model or revoked the token. While the
        cluster is unreachable, a full cycle could learn nothing either.
        """
        record = self._record
        if count_idle_cycles(record.unchanged_count) == 0:
            return False
        if record.output_digest != _hash_files(self._output_paths):
            return False
        try:
            status = client.get_status()
        except FedkinError as error:
            return error.is_retryable and self._save_record(record)
        return status.version == record.version and self._save_record(record)

    def record_sync(self, version: int) -> None:
        """After a version that the agent did not request, such as a rollback's, the model settles again."""
        record, output_digest = self._record, _hash_files(self._output_paths)
        unchanged_count = record.unchanged_count if version == record.version + 1 else 0
        self._save_record(_CycleRecord(record.input_digest, output_digest, unchanged_count, version))

    def count_remaining_idle_cycles(self) -> int:
        return count_idle_cycles(self._record.unchanged_count)

    def _save_record(self, record: _CycleRecord) -> bool:
        """Count one more cycle, and return whether that was saved."""
        self._record = msgspec.structs.replace(record, unchanged_count=record.unchanged_count + 1)
        with suppress(ConfigurationError):
            save_file(self._path, self._record)
            return True
        return False


def count_idle_cycles(unchanged_count: int) -> int:
    """Return how many idle cycles follow `unchanged_count` cycles with the same inputs."""
    if unchanged_count < SETTLING_CYCLE_COUNT:
        return 0
    return (SETTLING_CYCLE_COUNT - unchanged_count - 1) % REFRESH_INTERVAL_CYCLE_COUNT


def compute_input_digest(
    sales_path: Path, other_paths: Sequence[Path], options: SalesOptions, settings: object
) -> str:
    """Return a digest of all that a cycle depends on, apart from its models.

    The time of an export counts only by its business day, so writing the same sales again changes nothing.
    """
    calendar = SalesTable(pl.DataFrame(), day_offset=options.get_day_offset(), time_zone=options.time_zone)
    times = [datetime.datetime.now()]
    with suppress(OSError):
        times.append(datetime.datetime.fromtimestamp(sales_path.stat().st_mtime))
    context = list(map(calendar.get_business_date, times)), options, settings
    return _hash_files([sales_path, *other_paths], repr(context))


def _hash_files(paths: Sequence[Path], prefix: str = "") -> str:
    """With a file that is unreadable, or a pipe that reading would drain, the digest equals no other."""
    digest = hashlib.sha256(prefix.encode())
    with suppress(OSError):
        if all(path.is_file() for path in paths):
            for path in paths:
                with path.open("rb") as file:
                    digest.update(hashlib.file_digest(file, "sha256").digest())
            return digest.hexdigest()
    return secrets.token_hex()
