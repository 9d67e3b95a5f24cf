"""Compares this node's ledger with its peers', before it answers or exports and then every second."""

import asyncio
from collections.abc import Callable, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Literal

import msgspec
import structlog

from fedkin.cluster.network.peers import PeerError, Peers
from fedkin.ledger.database.damage import DamagedDatabaseError, get_marker_path
from fedkin.ledger.digests import has_state_digest
from fedkin.ledger.ledger import Ledger
from fedkin.ledger.placement.durability import get_fault_tolerance
from fedkin.ledger.records import IncarnationRecord
from fedkin.ledger.replica import Replica
from fedkin.protocol.concurrency import start_calls
from fedkin.protocol.errors import OutcomeUnknownError, UnavailableError
from fedkin.protocol.messages import MAX_NODE_COUNT

_CHECK_INTERVAL_S = 1.0
_RETRY_INTERVAL_S = 0.1
_CATCH_UP_TIMEOUT_S = 0.2
_CALL_TIMEOUT_S = 3.0
_END_OF_LOG = b"end"
"""Stands for the digest at a position that the log has not reached."""

_logger = structlog.get_logger()


class GetDigest(msgspec.Struct, frozen=True):
    position: int
    timeline_id: str | None
    """None from a node that a resize adds, which has no member in the current log."""


class DigestReply(msgspec.Struct, frozen=True):
    digest: bytes | None
    """None if the peer does not know it."""
    has_ledger: bool = True
    """False while the peer waits for its first snapshot."""


def classify_digest(
    digest: bytes, peer_digests: Sequence[bytes], node_count: int, node_index: int = 0
) -> Literal["confirmed", "diverged", "disputed", "unknown"]:
    """`confirmed`: a quorum has `digest`. `diverged`: a quorum has another. `disputed`: a peer does."""
    minority = get_fault_tolerance(node_count)
    # A node that a resize adds to a single node is no quorum itself.
    if peer_digests.count(digest) >= max(minority, node_index >= node_count):
        return "confirmed"
    if any(peer_digests.count(other) > minority for other in peer_digests):
        return "diverged"
    return "disputed" if set(peer_digests) - {digest} else "unknown"


class ReplicaCheck:
    def __init__(self, peers: Peers, replica: Replica, database_path: Path) -> None:
        self.can_export = False
        """It needs no confirmation, because the only peer that could give one may need the export first."""
        self.get_timeline_id: Callable[[], str | None] = lambda: ""
        self._peers = peers
        self._replica = replica
        self._database_path = database_path
        self._start_position = replica.state.cluster.position
        self._ledger: Ledger | None = None
        self._is_confirmed = asyncio.Event()
        self._differing_indexes: set[int] = set()
        """The peers that had another digest, and have since neither agreed nor lost their ledger."""
        peers.register(GetDigest, self._handle_request)

    async def wait_until_confirmed(self) -> None:
        """Return once a quorum has this node's digest. Serving also needs `Ledger.is_state_confirmed`."""
        await self._is_confirmed.wait()

    async def run(self, ledger: Ledger) -> None:
        """Raises `DamagedDatabaseError` if the state differs from a quorum's. The next start replaces it."""
        self._ledger = ledger
        while True:
            with suppress(UnavailableError):
                await ledger.wait_until_current()
                break
        if not self._is_digest_sufficient():
            # Any entry makes the digest cover the state. This one names no node, so it changes nothing else.
            # A full log accepts none until a node joins and trims it, so a failure must not block the start.
            with suppress(UnavailableError, OutcomeUnknownError):
                await ledger.commit(IncarnationRecord(MAX_NODE_COUNT, 0, 0))
        while True:
            position, digest = self._replica.state.cluster.position, self._replica.state.cluster.digest
            is_sufficient = self._is_digest_sufficient()
            peer_digests = await self._collect_digests(position, digest)
            verdict = classify_digest(digest, peer_digests, self._peers.node_count, self._peers.node_index)
            if verdict == "confirmed":
                ledger.is_disputed = False
                ledger.is_state_confirmed |= is_sufficient
                self._differing_indexes.clear()
                self._is_confirmed.set()
            elif verdict != "unknown":
                if not ledger.is_disputed:
                    _logger.error("ledger_differs_from_peers", position=position)
                ledger.is_disputed = True
            self.can_export = verdict == "confirmed" or (verdict == "unknown" and not self._differing_indexes)
            if verdict == "diverged":
                with suppress(OSError):
                    get_marker_path(self._database_path).touch()
                raise DamagedDatabaseError(
                    f"{self._database_path} differs from a quorum's ledger at position {position}; "
                    "the next start copies it from a peer"
                )
            is_settled = ledger.is_state_confirmed and not ledger.is_disputed
            await asyncio.sleep(_CHECK_INTERVAL_S if is_settled else _RETRY_INTERVAL_S)

    async def read_undisputed_counters(self) -> tuple[int, int]:
        """Return `position` and `last_upload_id`. Raises `UnavailableError` if the peers dispute them."""
        if self._ledger and self._peers.node_count > 1:
            # A loaded digest was computed before the start, so it does not cover the loaded counters.
            await self._ledger.wait_for_position(self._start_position + 1)
        cluster = self._replica.state.cluster
        position, last_upload_id, digest = cluster.position, cluster.last_upload_id, cluster.digest
        peer_digests = await self._collect_digests(position, digest)
        if classify_digest(digest, peer_digests, self._peers.node_count) in ("disputed", "diverged"):
            raise UnavailableError(f"this node's ledger differs from a peer's at position {position}")
        return position, last_upload_id

    def _is_digest_sufficient(self) -> bool:
        """Whether an equal digest implies an equal state."""
        cluster = self._replica.state.cluster
        return self._peers.node_count == 1 or not cluster.position or has_state_digest(cluster)

    async def _collect_digests(self, position: int, own_digest: bytes) -> list[bytes]:
        """Return the peers' digests at `position`, without waiting for more than a confirmation needs."""
        peers, digests = self._peers, []
        indexes = set(filter(peers.is_alive, range(peers.node_count))) - {peers.node_index}

        async def get_digest(index: int) -> bytes | None:
            request = GetDigest(position, self.get_timeline_id())
            reply, _ = await peers.call(index, request, DigestReply, timeout_s=_CALL_TIMEOUT_S)
            if reply.digest == own_digest or not reply.has_ledger:
                self._differing_indexes.discard(index)
            elif reply.digest is not None:
                self._differing_indexes.add(index)
            return reply.digest

        async with start_calls(map(get_digest, indexes)) as calls:
            for call in calls:
                with suppress(PeerError):
                    digest = await call
                    digests += [] if digest is None else [digest]
                if classify_digest(own_digest, digests, peers.node_count, peers.node_index) == "confirmed":
                    break
        return digests

    async def _handle_request(
        self, request: GetDigest, buffers: Sequence[object]
    ) -> tuple[DigestReply, Sequence[bytes]]:
        if not (ledger := self._ledger) or request.timeline_id not in (None, self.get_timeline_id()):
            return DigestReply(None), ()
        if ledger.is_restoring:
            return DigestReply(None, has_ledger=self._replica.state.cluster.position > 0), ()
        try:
            await asyncio.wait_for(ledger.wait_for_position(request.position), _CATCH_UP_TIMEOUT_S)
        except TimeoutError:
            try:
                await ledger.wait_until_current()
            except UnavailableError:
                return DigestReply(None), ()
        cluster = self._replica.state.cluster
        if cluster.position < request.position:
            return DigestReply(_END_OF_LOG), ()
        return DigestReply(ledger.recent_digests.get_digest(cluster, request.position)), ()
