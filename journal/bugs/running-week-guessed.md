# A strong running week counted as complete

**Found by** a review of the code of 0.3.0, and reproduced by an independent tester (a model) who tested the store agent.

**Symptom.** The order started two days late.

**Cause.** The week's total decided whether it had ended.

**Fix.** The dates decide. [The explanation](young-weekly-store-orders-sevenfold.md#one-place-decides) covers the other bugs of this cause.

**Test.** `test_week_counts_once_it_is_complete`.
