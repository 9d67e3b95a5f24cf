"""Reports the expiry of the node's certificate and of the CA's, as a metric and in the log."""

import asyncio
from datetime import UTC, datetime, timedelta

import structlog
from prometheus_client import Gauge

from fedkin.cluster.config import NodeConfig
from fedkin.cluster.network.tls import read_expiry_times

WARNING_PERIOD = timedelta(days=60)
_LOG_INTERVAL_S = 6 * 3600
_HINTS = {
    "node": "run 'fedkin cluster renew', copy the .pem files to all nodes, then restart them in turn",
    "ca": "the CA cannot be renewed: create a new cluster",
}

_EXPIRY_TIME = Gauge(
    "fedkin_certificate_expiry_timestamp_seconds",
    "Unix time at which the certificate that the node loaded at its start expires.",
    ["certificate"],
)
_logger = structlog.get_logger()


async def monitor_certificates(config: NodeConfig) -> None:
    expiry_times = read_expiry_times(config)
    while True:
        for name, expiry_time in expiry_times.items():
            _EXPIRY_TIME.labels(name).set(expiry_time.timestamp())
            fields = {"certificate": name, "expiry_time": expiry_time.isoformat(), "hint": _HINTS[name]}
            if expiry_time <= datetime.now(UTC):
                _logger.error("certificate_expired", **fields)
            elif expiry_time <= datetime.now(UTC) + WARNING_PERIOD:
                _logger.warning("certificate_expiring", **fields)
        await asyncio.sleep(_LOG_INTERVAL_S)
