"""The limits on the request rate and the upload volume of each client."""

import hashlib
import time
from collections.abc import Hashable

from fedkin.protocol.errors import RateLimitedError

_MIN_SAVED_REFILL_S = 864.0
"""A client that has used less than 1% of its quota is not saved, so that an ordinary fleet writes nothing."""


class RateLimiter:
    """A token bucket for each key, which holds `burst` units and refills at `rate_per_s`."""

    def __init__(self, rate_per_s: float, burst: float) -> None:
        self._rate_per_s = rate_per_s
        self._burst = burst
        self._refill_times: dict[Hashable, float] = {}

    def is_empty(self, key: Hashable, now: float) -> bool:
        return self._refill_times.get(key, now) - now >= self._burst / self._rate_per_s

    def consume(self, key: Hashable, now: float, amount: float) -> None:
        """Take `amount`. It may exceed what is left, so no amount is too large."""
        self._refill_times[key] = max(self._refill_times.get(key, now), now) + amount / self._rate_per_s

    def get_refill_duration_s(self, key: Hashable, now: float) -> float:
        return max(0.0, self._refill_times.get(key, now) - now)

    def try_acquire(self, key: Hashable, now: float) -> bool:
        if self.is_empty(key, now):
            return False
        self.consume(key, now, 1)
        return True


class UploadQuota:
    """Limits the bytes that each client stores through this node. Only a stored upload is charged, once."""

    def __init__(self, bytes_per_day: int) -> None:
        self.bytes_per_day = bytes_per_day
        self._limiter = RateLimiter(bytes_per_day / 86_400, bytes_per_day)
        self._charged_sequences: dict[Hashable, int] = {}
        self._saved_refill_times: dict[str, float] = {}

    def export_used_bytes(self) -> dict[str, float]:
        """Return how much of each heavy user's quota is used, by the hash of its key."""
        now = time.monotonic()
        self._saved_refill_times = {
            key: end for key, end in self._saved_refill_times.items() if end - now > _MIN_SAVED_REFILL_S
        }
        rate_per_s = self.bytes_per_day / 86_400
        return {key: (end - now) * rate_per_s for key, end in self._saved_refill_times.items()}

    def restore_used_bytes(self, used_bytes: dict[str, float]) -> None:
        now, rate_per_s = time.monotonic(), self.bytes_per_day / 86_400
        self._saved_refill_times = {key: now + each / rate_per_s for key, each in used_bytes.items()}

    def check(self, client_key: Hashable, sequence: int) -> None:
        if self._saved_refill_times and not self._limiter.get_refill_duration_s(
            client_key, now := time.monotonic()
        ):
            remaining_s = max(0.0, self._saved_refill_times.get(_hash_key(client_key), now) - now)
            self._limiter.consume(client_key, now, remaining_s * self.bytes_per_day / 86_400)
        is_charged = self._charged_sequences.get(client_key) == sequence
        if not is_charged and self._limiter.is_empty(client_key, time.monotonic()):
            raise RateLimitedError(f"client exceeds client_upload_bytes_per_day, {self.bytes_per_day}")

    def charge(self, client_key: Hashable, sequence: int, size_bytes: int) -> None:
        if self._charged_sequences.get(client_key) != sequence:
            self._charged_sequences[client_key] = sequence
            self._limiter.consume(client_key, now := time.monotonic(), size_bytes)
            if (duration_s := self._limiter.get_refill_duration_s(client_key, now)) > _MIN_SAVED_REFILL_S:
                self._saved_refill_times[_hash_key(client_key)] = now + duration_s


def _hash_key(client_key: Hashable) -> str:
    return hashlib.sha256(repr(client_key).encode()).hexdigest()[:32]
