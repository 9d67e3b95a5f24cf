# Stores with week-ending dates moved their neighbors' seasons

**Found by** an independent tester (a model) who tested the store agent.

**Symptom.** A young store ordered 139 units for the peak week and 426 for the week after.

**Cause.** Only the order window knew that the dates were last days. The tables took them as first days.

**Fix.** The dates are rewritten before the history is built. [The explanation](young-weekly-store-orders-sevenfold.md#one-place-decides) covers the
other bugs of this cause.

**Test.** `test_weeks_dated_by_their_last_day_give_the_history_of_their_first_day`.
