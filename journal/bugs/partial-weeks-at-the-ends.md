# A mostly closed first or latest week counted as low demand

**Found by** an independent tester (a model) of the clients. Release 0.3.0 has it too.

**Symptom.** With weekly sales, a store that opened on a Saturday ordered 60% of its demand after its first whole week, and 74% after the second. One that had closed from a Tuesday to a Saturday of a later week ordered 76% in the next.

**Cause.** [`PartialWeeks`](weekly-forecasts-worse-than-0.3.0.md) needed a complete week on both sides.

**Fix.** A first week is compared with the following one alone.

**Cost.** A whole first week is left out too if the second sells three times as much.

**Open.** The latest week counts until a complete one follows. No rule on the sales can fix that: a seasonal store that fades out, closes and starts again slowly has the same rows, and would order seven times its demand.
`--closed` could tell them apart, but changes only the days of a forecast. Applying it to past weeks was not tried.

**Test.** `test_partial_first_week_of_a_store_is_no_low_demand`, and the expected failure `test_partial_week_of_a_reopening_is_no_low_demand`.
