# `replace-reports` kept the older export

**Found by** an independent tester (a model) of the store agent.

**Symptom.** If the first section had no sale on the file's first day, the noon rows replaced those of the closing export: 2,360 units for 2,674.

**Cause.** The direction of appending was inferred from the file's second block, which was the second section of the same export.

**Fix.** Each pair of rows that disagree votes, by the date ranges of its two blocks. If both end on one day, the upper is newer only if it has more units, and it starts later or the file's blocks descend.

**Open.** Under `replace-reports`, a row that the newer export no longer has stays, as it must after a page break.

**Test.** `test_overlapping_exports_give_the_true_total_or_a_question`, with categories and both directions.
