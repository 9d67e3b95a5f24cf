"""Estimates the rates of a client's link from the transfers that it makes anyway."""

import itertools
from collections.abc import Sequence
from typing import Annotated

import msgspec

SLOW_BYTES_PER_S = 1_250_000
"""10 Mbit/s. Above it, a difference saves less than 20 times the CPU time that it costs a node."""
MIN_BYTES_PER_S = 6_000
MIN_SAMPLE_BYTES = 24 * 2**10
MIN_SLOW_DURATION_S = 0.1
"""A shorter transfer does not make a link count as slow, since a busy machine can cause such a delay."""

_Rate = Annotated[int, msgspec.Meta(ge=MIN_BYTES_PER_S, le=SLOW_BYTES_PER_S)]


class Link(msgspec.Struct):
    """The rate of a direction is None unless it is known to be slow."""

    upload_bytes_per_s: _Rate | None = None
    download_bytes_per_s: _Rate | None = None
    unconfirmed_bytes_per_s: _Rate | None = None
    """Of the last upload, if that is the only evidence of a slow link."""

    @property
    def is_slow(self) -> bool:
        return self.get_upload_bytes_per_s() is not None

    def get_upload_bytes_per_s(self) -> int | None:
        return self.upload_bytes_per_s or self.download_bytes_per_s

    def record_upload(self, size_bytes: int, duration_s: float) -> None:
        """A pause of either process also lengthens an upload, so another transfer must confirm it."""
        if size_bytes < MIN_SAMPLE_BYTES:
            return
        bytes_per_s = _update_rate(self.upload_bytes_per_s, size_bytes, duration_s)
        previous_bytes_per_s, self.unconfirmed_bytes_per_s = self.unconfirmed_bytes_per_s, None
        if self.is_slow or not bytes_per_s:
            self.upload_bytes_per_s = bytes_per_s
        elif previous_bytes_per_s:
            self.upload_bytes_per_s = max(bytes_per_s, previous_bytes_per_s)
        else:
            self.unconfirmed_bytes_per_s = bytes_per_s

    def record_download(self, arrivals: Sequence[tuple[float, int]]) -> None:
        """Each arrival is a time and the size so far. The longest gap may be a pause, and is left out."""
        gaps = [(end[0] - start[0], end[1] - start[1]) for start, end in itertools.pairwise(arrivals)]
        if arrivals and arrivals[-1][1] >= MIN_SAMPLE_BYTES:
            _, *others = sorted(gaps, reverse=True) or [(0.0, 0)]
            duration_s, size_bytes = sum(gap[0] for gap in others), sum(gap[1] for gap in others)
            # The whole body would have taken this long at the rate of the other gaps.
            duration_s *= min(2.0, arrivals[-1][1] / max(1, size_bytes))
            self.download_bytes_per_s = _update_rate(self.download_bytes_per_s, arrivals[-1][1], duration_s)


def _update_rate(bytes_per_s: int | None, size_bytes: int, duration_s: float) -> int | None:
    if duration_s * SLOW_BYTES_PER_S <= size_bytes or (not bytes_per_s and duration_s < MIN_SLOW_DURATION_S):
        return None
    return max(MIN_BYTES_PER_S, int(size_bytes / duration_s))
