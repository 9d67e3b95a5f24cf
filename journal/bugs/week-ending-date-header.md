# `Week Ending Date` was read as a first day

**Found by** an independent tester (a model) who tested the store agent.

**Symptom.** The order started six days late.

**Cause.** The pattern for last days did not match that alias.

**Fix.** The pattern matches it, and ranges or ISO weeks are first days under any header. [The
explanation](young-weekly-store-orders-sevenfold.md#one-place-decides) covers the other bugs of this cause.

**Test.** `test_weeks_dated_by_their_last_day_give_the_history_of_their_first_day`.
