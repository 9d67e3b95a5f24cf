# Two whole first weeks were taken for partial ones

**Found by** an independent tester (a model) of the store agent's last fixes. No release has it.

**Symptom.** After weekly sales of 100, 100 and a store-wide peak of 350 units per product, the untrained model's order was 344 instead of 189.

**Cause.** The rule for a [partial first week](partial-weeks-at-the-ends.md) could span two weeks, as a closure can.

**Fix.** An opening makes only one week partial.

**Cost.** A whole first week before a peak of three times its sales is still left out, with an order of 355 instead of 231. An opening late in the week has the same rows, and is more common.

**Test.** `test_two_whole_weeks_before_a_peak_are_not_partial`.
