# The rounded weight of a package stopped the store

**Found by** an independent tester (a model) who rechecked the latest fixes.

**Symptom.** Daily totals of a 125 g package, rounded to 0.01 kg, were a question about a varying weight.

**Cause.** The [rule for rare portions](usual-portion-counts-as-pieces.md) took days with one unit, 0.13 kg or 4% more, for another portion.

**Fix.** That rule ignores a difference in the weight per unit that the column's rounding explains. Rows with equal units round alike and get no such tolerance, so portions of 0.1 and 0.2 kg still differ.
The older rule, a change in a quarter of the rows, had [the same mistake](light-package-stops-store.md).

**Test.** `test_rounded_weight_of_a_package_is_no_portion`.
