# A prepended export loses to an older one of the same days (open)

**Found by** an independent tester (a model) of the store agent's fixes. Release 0.5.0 has the bug.

**Symptom.** With the evening's export above that of noon, `--overlap replace` kept the last day's units from noon.

**Cause.** Of two blocks with the same dates, the lower one was the newer, since a correction may lower units.

**Failed attempt.** Taking the upper block for the newer if it has more units for most products of the last day. An independent tester (a model) showed that an appended correction of a day that was booked twice then lost, so it was undone.
Both files have the same rows. A fix needs a question, and an option that states the order of the exports.

**Tests.** `test_appended_correction_of_the_last_day_replaces_the_export_above_it`. Expected failure: `test_prepended_export_of_the_same_days_replaces_the_one_from_noon_or_gets_a_question`.
