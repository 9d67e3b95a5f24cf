# One or two peers that are two shapes ahead get no weight (open)

**Found by** an independent tester (a model) of the weights. [The check of added running statistics](added-running-statistics-not-checked.md) causes it, and names it as a cost.

**Symptom.** A `running_var` is lengthened three times. Its measured rows are 0.01, and the later ones still have their initial 1. Four clients of the second shape give two of the fourth no weight, as with 8604a164. 0.5.0 gives them 0.32.

**Cause.** A profile holds the added levels of its own shape and of the previous one. `_check_added_statistics` bounds an upload of a rare later shape by the latter, which cover rows that a client two shapes behind lacks.

**Why the check stays.** Before such a check existed, the first clients of a later shape were compared only with themselves, and an outlier among them gave its peers a variance of 142,000 for 1.
The exclusion loses at most two peers of each shape, and ends when a third has that shape or the client upgrades. A repair needs the levels of each earlier shape in the profile, which is a stored format.

**Test.** `test_lengthened_statistics_two_shapes_ahead_are_compared_on_the_shared_rows`, an expected failure.
