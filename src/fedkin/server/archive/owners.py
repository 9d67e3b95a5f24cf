"""Finds out whether the cluster that owns a federation still runs, without comparing clocks."""

import asyncio
import http.client
import ssl
import time
from collections.abc import Sequence
from contextlib import closing, suppress
from dataclasses import dataclass
from urllib.parse import urlencode, urlsplit

from fedkin.cluster.config import NodeConfig, is_loopback
from fedkin.ledger.state import Federation, LedgerState
from fedkin.protocol.archive import ControlRecord, WriterProgress
from fedkin.protocol.transfer import get_cluster_id
from fedkin.server.archive.objects import ArchiveObjects
from fedkin.server.archive.writer import read_progress
from fedkin.server.state.phases import create_phase_status

_FAILOVER_S = 2.0
"""For another node of the owner to go on writing, after an election."""
_PROBE_TIMEOUT_S = 3.0


@dataclass
class OtherOwner:
    """A cluster that may serve a federation of which this one has a suspended copy."""

    cluster_id: str
    endpoints: Sequence[str]

    def describe(self) -> str:
        location = f" at {', '.join(self.endpoints)}" if self.endpoints else ""
        return f"the cluster {self.cluster_id}{location}"

    async def is_serving(self, name: str, origin_id: str) -> bool:
        """Ask each endpoint, since an owner that cannot reach the archive goes on serving."""
        path = f"/servingz?{urlencode({'federation': name, 'origin_id': origin_id})}"
        return any(
            await asyncio.gather(*(asyncio.to_thread(_probe_endpoint, each, path) for each in self.endpoints))
        )


def find_other_owner(
    config: NodeConfig,
    state: LedgerState,
    federation: Federation,
    head: ControlRecord | None,
    progress: WriterProgress | None,
) -> OtherOwner | None:
    """Return the last known owner, unless that is this cluster's writer or has given the federation up."""
    lifecycle = federation.lifecycle
    if location := head.location if head else lifecycle.suspended_location:
        return (
            None
            if location.cluster_id == config.cluster_id
            else OtherOwner(location.cluster_id, location.endpoints)
        )
    if head:
        if head.writer_id == state.cluster.archive.writer_id or head.phase != "active":
            return None
        addresses = progress.node_addresses if progress else ()
        return OtherOwner(
            get_cluster_id(head.history_id), [_get_endpoint(config, each) for each in addresses]
        )
    source_id = get_cluster_id(lifecycle.imported.source_id) if lifecycle.imported else config.cluster_id
    if create_phase_status(config, state, federation).has_served or source_id == config.cluster_id:
        return None
    return OtherOwner(source_id, config.replaced_endpoints)


def _get_endpoint(config: NodeConfig, address: str) -> str:
    """Only a cluster on one machine can run without TLS."""
    scheme = config.url_scheme if is_loopback(urlsplit(f"//{address}").hostname or "") else "https"
    return f"{scheme}://{address}"


def _probe_endpoint(endpoint: str, path: str) -> bool:
    """The certificate is not verified: the owner may have another CA, and the request holds no token."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    with suppress(OSError, ValueError, http.client.HTTPException):
        url = urlsplit(endpoint)
        connection = (
            http.client.HTTPSConnection(url.netloc, timeout=_PROBE_TIMEOUT_S, context=context)
            if url.scheme == "https"
            else http.client.HTTPConnection(url.netloc, timeout=_PROBE_TIMEOUT_S)
        )
        with closing(connection):
            connection.request("GET", path)
            return connection.getresponse().getheader("Fedkin-Serves-Federation") == "true"
    return False


class OwnerMonitor:
    def __init__(self) -> None:
        self._observations: dict[str, tuple[WriterProgress, float]] = {}
        """By writer, its last progress object and the monotonic time of the first read that returned it."""

    async def is_running(self, objects: ArchiveObjects, writer_id: str, progress: WriterProgress) -> bool:
        """Wait until `progress`, which was just read, is overwritten or has missed three intervals."""
        if writer_id not in self._observations or self._observations[writer_id][0] != progress:
            self._observations[writer_id] = progress, time.monotonic()
        deadline = self._observations[writer_id][1] + 3 * progress.interval_s + _FAILOVER_S
        while time.monotonic() < deadline:
            await asyncio.sleep(progress.interval_s / 4)
            if await read_progress(objects, writer_id) != progress:
                return True
        return False
