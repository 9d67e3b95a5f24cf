"""Reports the expiry of the node's certificate and of the CA's, as a metric and in the log."""

import asyncio
import functools
from collections.abc import Mapping
from datetime import UTC, datetime, timedelta

import structlog
from prometheus_client import Gauge

WARNING_PERIOD = timedelta(days=60)
_LOG_INTERVAL_S = 6 * 3600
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
