# A rolling export showed the day that left it

**Found by** an independent tester (a model) who tested the store agent.

**Symptom.** Two uploads gave a 29-day-old total with a correlation of 0.99.

**Cause.** The noise stayed for a week while the sales changed daily, so it cancelled.

**Fix.** The profile is fitted to noisy sales. Levels, effects and lifts get new noise whenever their sales change. [The
explanation](daily-sales-in-upload.md#the-noise) has the design and the costs.

**Test.** `test_uploads_of_a_rolling_export_do_not_show_the_day_that_left_it`.
