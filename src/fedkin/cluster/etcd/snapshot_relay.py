"""Sends a Raft snapshot to a member that has moved, while no quorum can record its new address.

The leader's etcd posts its own to the old address. So the leader's node builds one from etcd's files.
"""

import asyncio
import contextlib
import os
import shutil
import tempfile
from collections.abc import Sequence
from pathlib import Path
from typing import BinaryIO

import msgspec
import structlog
from google.protobuf.message import DecodeError

from fedkin.cluster.config import NodeConfig
from fedkin.cluster.etcd.process import EtcdProcess, get_member_directory
from fedkin.cluster.etcd.raft_transport import RaftTransport
from fedkin.cluster.etcd.version import EtcdVersion
from fedkin.cluster.etcd.wal import read_raft_state
from fedkin.cluster.network.peers import GenerationPeers, PeerError
from fedkin.ledger.etcd.messages import RaftMessage, SnapshotFile
from fedkin.protocol.files import list_paths

_SNAPSHOT_MESSAGE_TYPE = 7
_REQUEST_INTERVAL_S = 3.0
_TRANSFER_TIMEOUT_S = 600.0
_META_PAGES_BYTES = 2 * os.sysconf("SC_PAGE_SIZE")

_logger = structlog.get_logger()


class SendRaftSnapshot(msgspec.Struct, frozen=True):
    node_index: int
    member_id: int
    cluster_id: int
    commit_index: int
    etcd_version: EtcdVersion


class SnapshotRelay:
    def __init__(self, config: NodeConfig, peers: GenerationPeers) -> None:
        self._config = config
        self._peers = peers
        self._directory = get_member_directory(config)
        self._copy_lock = asyncio.Lock()
        self.process: EtcdProcess | None = None
        peers.register(SendRaftSnapshot, self._handle_request)

    async def request_snapshots(self, version: EtcdVersion) -> None:
        """Runs until cancelled.

        Each request has the first commit index, since a leader learns only of a snapshot that names it.
        """
        await asyncio.sleep(_REQUEST_INTERVAL_S)
        if not (state := await asyncio.to_thread(read_raft_state, self._directory)):
            return await asyncio.Future()
        own_index = self._config.node_index
        request = SendRaftSnapshot(
            own_index, state.member_id, state.cluster_id, state.log_end.commit_index, version
        )

        async def request_repeatedly(index: int) -> None:
            while True:
                with contextlib.suppress(PeerError):
                    await self._peers.call(index, request, bool, timeout_s=_TRANSFER_TIMEOUT_S)
                await asyncio.sleep(_REQUEST_INTERVAL_S)

        await asyncio.gather(*map(request_repeatedly, set(range(self._config.node_count)) - {own_index}))

    async def _handle_request(
        self, request: SendRaftSnapshot, buffers: Sequence[object]
    ) -> tuple[bool, Sequence[bytes]]:
        try:
            if not (process := self.process) or not await asyncio.to_thread(self._create_message, request):
                return False, ()
            with tempfile.TemporaryFile(dir=self._directory) as database:
                async with self._copy_lock:
                    snapshot_path = self._find_snapshot_file()
                    # Each of etcd's own attempts to send a snapshot commits its database.
                    with process.pause():
                        await asyncio.to_thread(_copy_database, self._directory / "snap" / "db", database)
                # After a long pause, the member is elected again in another term.
                await asyncio.sleep(4 * self._config.election_timeout_ms / 1000)
                if snapshot_path != self._find_snapshot_file():
                    return False, ()
                if not (message := await asyncio.to_thread(self._create_message, request)):
                    return False, ()
                await RaftTransport(self._config).post_snapshot(
                    request.node_index, message, database, f"{request.cluster_id:x}", request.etcd_version
                )
        except (OSError, DecodeError) as error:
            _logger.warning("raft_snapshot_not_sent", peer_index=request.node_index, error=str(error))
            return False, ()
        _logger.info("raft_snapshot_sent", peer_index=request.node_index)
        return True, ()

    def _find_snapshot_file(self) -> Path | None:
        """Its name is its term and its index."""
        return max(list_paths(self._directory / "snap", "*-*.snap"), default=None)

    def _create_message(self, request: SendRaftSnapshot) -> bytes | None:
        """Return None unless the receiver lacks the last snapshot, and the local member may be the leader.

        A snapshot holds only committed entries, so one from a mere candidate does no harm.
        """
        path = self._find_snapshot_file()
        if not path or int(path.stem.partition("-")[2], 16) <= request.commit_index:
            return None
        state = read_raft_state(self._directory)
        if not state or (state.cluster_id, state.voted_member_id) != (request.cluster_id, state.member_id):
            return None
        message = RaftMessage(
            type=_SNAPSHOT_MESSAGE_TYPE,
            receiver=request.member_id,
            sender=state.member_id,
            term=state.term,
            snapshot=SnapshotFile.FromString(path.read_bytes()).data,
        )
        return bytes(message.SerializeToString())


def _copy_database(path: Path, target: BinaryIO) -> None:
    """bbolt reuses a page only after a commit, so the copy is consistent if the meta pages are unchanged."""
    with path.open("rb") as source:
        meta_pages = os.pread(source.fileno(), _META_PAGES_BYTES, 0)
        shutil.copyfileobj(source, target)
        if os.pread(source.fileno(), _META_PAGES_BYTES, 0) != meta_pages:
            raise OSError(f"etcd has changed {path} during the copy")
    target.seek(0)
