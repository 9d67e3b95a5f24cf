# Two closed days closed their weekday

**Found by** an independent tester (a model) who tested the store agent.

**Symptom.** A store with 19 days of sales got 0 units for the weekday of two holidays.

**Cause.** Two weeks were enough evidence, although three are documented.

**Fix.** Three are required. A store that is closed on Sundays now gets a forecast for its third Sunday.

**Test.** `test_weekday_is_closed_only_after_three_weeks`.
