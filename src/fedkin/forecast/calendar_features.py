"""Model inputs that depend only on the date of a period."""

import numpy as np
from numpy.typing import NDArray

from fedkin.forecast.history import Dates, Indexes

CALENDAR_SIZE = 366 + 53
"""One effect per day of the year for daily data, and one per week for weekly data."""

_HARMONICS = np.arange(1, 4)


class CalendarFeatures:
    """Arrays with one row per date. Weekly data has zeros in `weekdays` and `month_positions`."""

    def __init__(self, dates: Dates, period_days: int) -> None:
        months = dates.astype("datetime64[M]")
        day_of_year = (dates - dates.astype("datetime64[Y]")).astype(np.int64)
        day_of_month = (dates - months).astype(np.int64)
        days_to_month_end = ((months + 1) - (dates + 1)).astype(np.int64)
        year_angles = 2 * np.pi * day_of_year[:, None] / 365.25 * _HARMONICS
        self._seasons = np.hstack([np.sin(year_angles), np.cos(year_angles)])
        self._season_sums = np.vstack([np.zeros(self._seasons.shape[1]), self._seasons.cumsum(axis=0)])
        is_daily = period_days == 1
        self.weekdays = is_daily * np.eye(7, dtype=np.float32)[(dates.astype(np.int64) + 3) % 7]
        month_angles = 2 * np.pi * day_of_month / 30.5
        self.month_positions = is_daily * np.column_stack(
            [
                np.exp(-day_of_month / 2),
                np.exp(-days_to_month_end / 2),
                np.sin(month_angles) / 2,
                np.cos(month_angles) / 2,
            ]
        )
        # Counting the days of a leap year gives a fixed holiday the same index in every year.
        leap_year_months = np.datetime64("2000-01") + months.astype(np.int64) % 12
        leap_year_days = (leap_year_months - np.datetime64("2000-01-01")).astype(np.int64) + day_of_month
        self.indexes = (leap_year_days if is_daily else 366 + day_of_year // 7).astype(np.int32)

    def compare_seasons(self, targets: Indexes, starts: Indexes, stops: Indexes) -> NDArray[np.float64]:
        """Return the annual harmonics at `targets`, less their means from `starts` to `stops`."""
        sums = self._season_sums[stops] - self._season_sums[starts]
        differences: NDArray[np.float64] = self._seasons[targets] - sums / (stops - starts).clip(1)[:, None]
        return differences
