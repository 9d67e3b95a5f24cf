"""The segments of format version 1. They are only read, and deleted once no node needs them.

Nothing is converted in place: each node's catch-up finds that it lacks its fragments, and builds them from
the old parts. So a kill at any point loses nothing.
"""

import asyncio
import shutil

import numpy as np
import structlog

from fedkin.cluster.config import NodeConfig
from fedkin.cluster.network.peers import Peers
from fedkin.ledger.placement.durability import get_quorum_size
from fedkin.ledger.placement.grid import get_grid
from fedkin.migrations.ledger.chain_placement import PARITY_PART, WHOLE_FRAGMENT_PART
from fedkin.migrations.server.chain_layout import ReadParts
from fedkin.protocol.errors import ConfigurationError
from fedkin.protocol.files import sync_directory
from fedkin.protocol.schema import Bytes, view_bytes
from fedkin.server.holder.codec import FragmentCodec
from fedkin.server.timeouts import FAILURE_TIMEOUT_S
from fedkin.storage.index import FragmentIndex
from fedkin.storage.key_table import KEY_DTYPE
from fedkin.storage.segments import ENTRY_DTYPE, HEADER_BYTES, list_segments

DIRECTORY_NAME = "fragments"
_MARGIN_BYTES = 64 * 2**20
"""Space for the growth of the ledger and its log during the conversion."""
_MARGIN_FRACTION = 0.02
"""Space for the padding of batches and the indexes of the new segments."""

_logger = structlog.get_logger()


class OldSegments:
    def __init__(self, config: NodeConfig) -> None:
        self._config = config
        self._directory = config.data_path / DIRECTORY_NAME
        segments = list_segments(self._directory, version=1) if self._directory.exists() else []
        self.is_present = bool(segments)
        self._segments = {segment.number: segment for segment in segments}
        entries = b"".join(segment.load_entries().tobytes() for segment in segments)
        self._index = FragmentIndex(np.frombuffer(entries, ENTRY_DTYPE))

    def check_disk_space(self, required_bytes: int) -> None:
        """Raise `ConfigurationError` before an upgrade for which the disk has no room."""
        config = self._config
        if required_bytes:
            required_bytes += int(required_bytes * _MARGIN_FRACTION) + _MARGIN_BYTES
        free_bytes = shutil.disk_usage(config.data_path).free - config.disk_reserve_bytes
        if required_bytes > max(0, min(free_bytes, config.max_fragment_bytes or free_bytes)):
            raise ConfigurationError(
                f"the upgrade writes up to {required_bytes} bytes beside {self._directory} before it deletes "
                f"that directory, but {max(free_bytes, 0)} bytes are free beyond disk_reserve_bytes and "
                f"max_fragment_bytes is {config.max_fragment_bytes}. Nothing was changed: enlarge the disk, "
                "or lower upload_retention_s with the previous release"
            )

    async def serve_parts(self, request: ReadParts, buffers: list[Bytes]) -> tuple[list[int], list[Bytes]]:
        entries = self._index.find_entries(np.frombuffer(request.keys, KEY_DTYPE)).tolist()
        parts = await asyncio.to_thread(lambda: [self._read_part(*entry) for entry in entries])
        return list(map(len, parts)), [view_bytes(b"".join(parts))]

    async def remove_when_unused(self, peers: Peers) -> None:
        """Delete the old segments once every node has all of its fragments."""
        while self.is_present:
            await asyncio.sleep(FAILURE_TIMEOUT_S)
            statuses = peers.get_serving_nodes().values()
            if sum(status.is_repaired for status in statuses) == peers.node_count:
                self._index, self._segments = FragmentIndex(np.empty(0, ENTRY_DTYPE)), {}
                await asyncio.to_thread(self._remove_segments)
                self.is_present = False
                _logger.info("upgrade_finished")
        # A mount point or a symbolic link stays.
        await asyncio.to_thread(shutil.rmtree, self._directory, ignore_errors=True)

    def _remove_segments(self) -> None:
        for segment in list_segments(self._directory):
            segment.remove()
        sync_directory(self._directory)

    def _read_part(self, key: bytes, number: int, offset: int, size: int) -> bytes:
        """Return nothing for a part that is missing or damaged."""
        if not size or not (segment := self._segments.get(number)):
            return b""
        with segment.path.open("rb") as file:
            file.seek(offset)
            record = file.read(HEADER_BYTES + size)
        return (
            record[HEADER_BYTES:] if segment.decode_record(memoryview(record), offset) == (key, size) else b""
        )

    def estimate_required_bytes(self) -> int:
        """A raw slice is an N-th of its payload. 0.1.0's codes had fewer data fragments than a quorum."""
        node_count, entries = self._config.node_count, self._index.copy_entries()
        keys = np.ascontiguousarray(entries["key"]).view(np.uint8).reshape(-1, KEY_DTYPE.itemsize)
        parts, nonces = keys[:, 0].astype(int) - 1, keys.view(np.uint64)[:, 1]
        max_data_fragment_count = max(1, get_quorum_size(node_count) - 1)
        factors = np.where(parts == WHOLE_FRAGMENT_PART, max_data_fragment_count, node_count)
        _, firsts = np.unique(nonces[parts < PARITY_PART], return_index=True)
        sizes, counts = np.unique(
            (entries["size"] * factors)[parts < PARITY_PART][firsts], return_counts=True
        )
        grid = get_grid(node_count)
        parity_count = grid.standard_parity_count
        return sum(
            count * (HEADER_BYTES + FragmentCodec(grid, size).get_fragment_size(parity_count))
            for size, count in zip(sizes.tolist(), counts.tolist(), strict=True)
        )
