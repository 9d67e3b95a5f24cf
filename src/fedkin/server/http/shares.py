"""Weighted max-min fairness between federations, for the resources of one node."""

from collections import defaultdict
from dataclasses import dataclass, field

import numpy as np
from numpy.typing import NDArray

from fedkin.server.http.retry_schedule import RetrySchedule


@dataclass(eq=False, slots=True)
class FederationLoad:
    """A federation as the admission of one node sees it. The administrator's has an empty name."""

    name: str
    share: float = 1.0
    is_shed: bool = False
    """Whether the node declines its handshakes."""
    retry_schedules: dict[str, RetrySchedule] = field(default_factory=lambda: defaultdict(RetrySchedule))
    """By the kind of request."""


class SharedResource:
    """The amount of one resource that each federation holds."""

    def __init__(self) -> None:
        self.total = 0
        self._amounts: dict[FederationLoad, int] = {}

    def add_amount(self, federation: FederationLoad, amount: int) -> None:
        self.total += amount
        if amount := self._amounts.pop(federation, 0) + amount:
            self._amounts[federation] = amount

    def get_amount(self, federation: FederationLoad) -> int:
        return self._amounts.get(federation, 0)

    def get_amount_per_share(self, federation: FederationLoad, added_amount: int = 0) -> float:
        return (self._amounts.get(federation, 0) + added_amount) / federation.share

    def list_larger_holders(self, federation: FederationLoad) -> list[FederationLoad]:
        """Return those that hold at least as much for their shares as `federation`, the largest first."""
        level = self.get_amount_per_share(federation)
        holders = [each for each, amount in self._amounts.items() if amount / each.share >= level]
        return sorted(holders, key=self.get_amount_per_share, reverse=True)

    def exceeds_share(self, federation: FederationLoad, added_amount: int, limit: float) -> bool:
        """Whether `added_amount` would exceed `limit` even if no other federation held more for its share.

        For a queue, that sum is what a weighted fair scheduler serves up to the added request.
        """
        if self.total + added_amount <= limit:
            return False
        level = self.get_amount_per_share(federation, added_amount)
        fair_total = sum(min(amount, level * each.share) for each, amount in self._amounts.items())
        return fair_total + added_amount > limit


def compute_fair_fractions(amounts: NDArray[np.float64], shares: NDArray[np.float64]) -> NDArray[np.float64]:
    """For each federation, the fraction of all `amounts` that remains if none has more for its share."""
    levels = amounts / shares
    order = np.argsort(levels)
    higher_shares = shares.sum() - np.cumsum(shares[order])
    fractions = np.empty(len(amounts))
    fractions[order] = (np.cumsum(amounts[order]) + levels[order] * higher_shares) / amounts.sum()
    return fractions
