# The dashboard counted a resumed version in the period of its upload

**Found by** an independent tester (a model) who tested the dashboard.

**Symptom.** After `federation suspend` and `resume`, a period that had ended before them had three versions instead of one.

**Cause.** A version has no stored time, so the dashboard used that of its newest input. A restore and `resume` give the current model a new number without a new input.

**Fix.** That number is the Unix time in milliseconds, and no client gets 1,000 versions a second. So a version's number is a lower bound of its time, and
the dashboard takes the later of the two. It does not for a version from its own upload's round, and never goes beyond the present, because a floor can come from a clock that was ahead.
It was thought that the fix needs a new stored field. It needs none, and so it also dates old histories.

**Test.** `test_resumed_version_is_not_counted_in_the_period_of_its_upload` failed before.
