# The rounded totals of a light or slow package stopped the store

**Found by** the project's own review of [the fix for rounded weights](rounded-weight-stops-store.md).

**Symptom.** Daily totals of one to four packages of 15, 33 or 125 g, rounded to 0.01 kg, were a question about a varying weight.

**Cause.** The weight per unit changed by over 2% in over a quarter of the rows, and that rule ignored the column's rounding.

**Fix.** It now has the same tolerance for rounding as the rule for portions.

**Test.** `test_rounded_totals_of_a_light_package_are_no_varying_weight`.
