# A day that was exported in its morning counted as complete

**Found by** an independent tester (a model) who tested the store agent.

**Symptom.** A day with 9 of 90 units entered the history on the next day. Orders were 3 to 5% low.

**Cause.** Daily sales ignored the date of the export.

**Fix.** The closing time is unknown, and most chains export after closing on the same day, so leaving that day out always would cost them their
latest day. It is left out if it has under 80% of its weekday's usual units. Either error is then small: a weak complete day is unused until the next
export, and a day that is counted lacks at most a fifth. The last day of a week is treated alike.

**Test.** `test_day_that_was_exported_in_its_morning_is_not_complete` in `tests/forecast/test_doubtful_exports.py`.
