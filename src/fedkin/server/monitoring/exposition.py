"""Formats a collection of metrics for one scraper, which sees only the federations of its token."""

import copy
from collections.abc import Iterator

import prometheus_client
from prometheus_client.core import GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from fedkin.server.state.principals import Principal

HIDDEN_METRIC = "fedkin_federation_metrics_hidden"


class _VisibleMetrics(Collector):
    def __init__(self, families: list[Metric], principal: Principal | None) -> None:
        self._families = families
        self._principal = principal

    def collect(self) -> Iterator[Metric]:
        principal = self._principal
        for family in map(copy.copy, self._families):
            family.samples = [
                sample
                for sample in family.samples
                if "federation" not in sample.labels
                or (principal and principal.can_see(sample.labels["federation"]))
            ]
            yield family
        yield GaugeMetricFamily(
            HIDDEN_METRIC,
            "1 if the scrape had no valid token, and so lacks all series with the label `federation`.",
            principal is None,
        )


class Exposition:
    """The metrics at the time of its construction."""

    def __init__(self) -> None:
        self._families = list(prometheus_client.REGISTRY.collect())
        self._bodies: dict[Principal | None, bytes] = {}

    def get_body(self, principal: Principal | None) -> bytes:
        if principal not in self._bodies:
            self._bodies[principal] = prometheus_client.generate_latest(
                _VisibleMetrics(self._families, principal)
            )
        return self._bodies[principal]
