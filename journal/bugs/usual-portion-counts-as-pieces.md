# A weighed product with a usual portion was counted in pieces

**Found by** an independent tester (a model) who retested the store agent.

**Symptom.** It was ordered in weighings, about 140 for 30 kg.

**Cause.** [A weight that changes in under a quarter of the rows](weak-doubts-only-warn.md) was taken for that of a package.

**Fix.** A weight also varies if single rows deviate, at least three and 1% of them, over half of the product's rows. An old and a new package alternate only for a while.
Rarer deviations still count as typing errors.

**Test.** `test_rare_other_portions_are_weighed_and_a_new_package_is_not`.
