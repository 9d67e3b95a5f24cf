# A partial first week moved all weeks

**Found by** an independent tester (a model) who tested the store agent.

**Symptom.** The order started three days late.

**Cause.** Weeks were anchored at the first date.

**Fix.** The latest dates anchor them, and the partial week is left out. [The explanation](young-weekly-store-orders-sevenfold.md#one-place-decides)
covers the other bugs of this cause.

**Test.** `test_partial_first_week_is_left_out_and_moves_no_other`.
