# Weeks dated by their last day were taken as first days

**Found by** a developer (a model) who fixed an earlier bug of the reader.

**Symptom.** Under the header `date`, the history started six days late.

**Cause.** Dates were last days only if the export followed the last one within a day.

**Fix.** They are also last days if the export followed within four days, and the last week has 10 points more of a usual week than its elapsed days hold
in a store with six open days. My first bound assumed seven, and misread a good Friday evening of a store that closes on Sundays. A running week with that
much is still misread, such as that of a store with five open days on its fifth evening, whose week is then complete anyway.

From five days on the file cannot decide: a complete week that ended five days ago, and a running week of a store with six open days, have the same date and
the same units. The reader then takes the side that keeps the order right, and does not count that week. A refusal would stop every store with first days
under such a header on two days a week, so the shift of the seasons stays a known issue.

**Test.** `test_weeks_dated_by_their_last_day_under_a_plain_header_keep_their_days` in `tests/forecast/test_doubtful_exports.py`.

## In `evaluate`

Last days that were read as first days put public holidays into the wrong weeks. For 20 weekly Rossmann stores (8 rounds, one seed), the error of mature stores was 3.43% instead of 3.23%.
With `--holidays`, `evaluate` now asks, and has `--week-date` (`test_holidays_need_the_meaning_of_weekly_dates`). Without a region all stores shift alike, and release 0.5.0 documents that default, so it stays.
