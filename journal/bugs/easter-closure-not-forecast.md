# A closure on Easter Sunday was not repeated

**Found by** an independent tester (a model) who tested the store agent.

**Symptom.** 250 units after three closed Easter Sundays.

**Cause.** Only public holidays were remembered, and most calendars do not list a Sunday.

**Fix.** Good Friday, Easter Sunday and Easter Monday are remembered in every region, and without one. They are no evidence about other holidays.

**Test.** `test_store_that_closed_on_easter_sunday_is_closed_on_the_next`.
