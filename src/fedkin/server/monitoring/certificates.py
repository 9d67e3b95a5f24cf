"""Reports the expiry of the node's certificate and of the CA's, as a metric and in the log."""

import asyncio
import functools
from collections.abc import Mapping
from contextlib import suppress
from datetime import UTC, datetime, timedelta

import structlog
from prometheus_client import Gauge

from fedkin.cluster.config import NodeConfig
from fedkin.cluster.network.tls import read_expiry_times
from fedkin.protocol.errors import ConfigurationError

WARNING_PERIOD = timedelta(days=60)
_LOG_INTERVAL_S = 6 * 3600
_RELOAD_INTERVAL_S = 1.0
_HINTS = {
    "node": "run 'fedkin cluster renew', and copy the .pem files to all nodes",
    "ca": "the CA cannot be renewed: create a new cluster",
}

_EXPIRY_TIME = Gauge(
    "fedkin_certificate_expiry_timestamp_seconds",
    "Unix time at which the certificate that the node has loaded expires.",
    ["certificate"],
)
_logger = structlog.get_logger()


def _get_timestamp(expiry_times: Mapping[str, datetime], name: str) -> float:
    return expiry_times[name].timestamp()


async def reload_etcd_expiry_times(config: NodeConfig, expiry_times: dict[str, datetime]) -> None:
    """Without `tls`, no HTTPS listener notices a renewal. etcd reads its files for each connection."""
    while config.etcd_tls and not config.tls:
        await asyncio.sleep(_RELOAD_INTERVAL_S)
        with suppress(ConfigurationError):  # A file is being replaced.
            expiry_times.update(await asyncio.to_thread(read_expiry_times, config))


async def monitor_certificates(expiry_times: Mapping[str, datetime]) -> None:
    """`expiry_times` changes when the node reloads its certificate."""
    for name in expiry_times:
        _EXPIRY_TIME.labels(name).set_function(functools.partial(_get_timestamp, expiry_times, name))
    while True:
        for name, expiry_time in expiry_times.items():
            fields = {"certificate": name, "expiry_time": expiry_time.isoformat(), "hint": _HINTS[name]}
            if expiry_time <= datetime.now(UTC):
                _logger.error("certificate_expired", **fields)
            elif expiry_time <= datetime.now(UTC) + WARNING_PERIOD:
                _logger.warning("certificate_expiring", **fields)
        await asyncio.sleep(_LOG_INTERVAL_S)
