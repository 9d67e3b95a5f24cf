"""Follows the node's certificate files, for its status."""

import asyncio

import structlog

from fedkin.cluster.config import NodeConfig
from fedkin.cluster.network.tls import ContextLoader, read_expiry_times

_RELOAD_INTERVAL_S = 1.0
_REJECTION_HINT = "copy this node's .pem files from the cluster directory"

_logger = structlog.get_logger()


class CertificateFiles:
    """Without `tls`, only etcd uses them."""

    def __init__(self, config: NodeConfig) -> None:
        self.expiry_times = read_expiry_times(config)
        self.rejection = ""
        """See `ContextLoader.rejection`. etcd reads the files for each connection, so it can open none."""
        self._loader = config.certificate_files and ContextLoader(config, lambda _: read_expiry_times(config))

    async def reload_repeatedly(self) -> None:
        while self._loader:
            await asyncio.sleep(_RELOAD_INTERVAL_S)
            was_rejected = bool(self._loader.rejection)  # One check can fall into the copy of a renewal.
            self.expiry_times.update(await asyncio.to_thread(self._loader.get_context))
            rejection = self._loader.rejection if was_rejected else ""
            if rejection not in ("", self.rejection):
                _logger.error("certificate_rejected", cause=rejection, hint=_REJECTION_HINT)
            self.rejection = rejection
