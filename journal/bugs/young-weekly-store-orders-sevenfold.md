# Two weeks of weekly sales were read as two days

**Found by** an independent tester (a model) who tested the store agent.

**Symptom.** 982 units were ordered for a demand of 140, with exit status 0.

**Cause.** The length of a period was detected three times, from different subsets of the dates, and never from the header. Two dates meant days.

**Fix.** `forecast/periods.py` decides it once, from the header, the cells and the gaps. One or two dates that can be either are refused.

**Test.** `test_young_weekly_store_orders_one_week`, `test_too_few_dates_to_tell_days_from_weeks_are_refused`,
`test_first_running_day_is_not_a_complete_day`.

## One place decides

`align_periods` sets `period_days` and rewrites every date to the first day of its week. `exclude_running_periods` then drops what has not ended. The
history, the order window, the shared tables and the simulations see only the result, and three special cases of "week ending" are gone.

- Weeks are anchored at the most frequent weekday of the last 13 dates. Last days are handled by mirroring time, so there is one rule.
- A week is complete if it ended before today and before the day after the export. Its total no longer decides that. This may drop a complete week for a few days.
- The total is still used for one thing: under a header such as `date`, a full week that is dated today or yesterday cannot be a running one, so the dates
  are last days. An older date shows nothing, and is taken as a first day. The order starts today either way, but the season can be six days late.
  A question would be better. It would stop every weekly store with such a header, and no option answers it, so this remains open.
- Sales of a running period are dropped with their prices, except promotions and a product's first sale. I first dropped those too, which
  [was a regression](running-period-loses-promotion.md).

**Cost.** `forecast.csv` dates a week by its first day also under "week ending". A store's very first day gives an error instead of a forecast.
