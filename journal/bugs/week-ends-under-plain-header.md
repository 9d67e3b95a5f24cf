# Weeks dated by their last day were taken as first days

**Found by** a developer (a model) who fixed an earlier bug of the reader.

**Symptom.** Under the header `date`, the history started six days late.

**Cause.** Dates were last days only if the export followed the last one within a day.

**Fix.** They are also last days if the export followed within four days, and the last week has 15 points more of a usual week than its elapsed days
would hold. A running week with that much is misread, as that of a store which sells on five days and exports on the fifth evening. From five days on
the file cannot decide: a complete week that ended five days ago and a running week with six days have the same date and can have the same units. The
reader then takes the side that keeps the order right, and does not count that week. A refusal would stop every store with first days under such a
header on two days a week, so the shift of the seasons stays a known issue.

**Test.** `test_weeks_dated_by_their_last_day_under_a_plain_header_keep_their_days` in `tests/forecast/test_doubtful_exports.py`.
