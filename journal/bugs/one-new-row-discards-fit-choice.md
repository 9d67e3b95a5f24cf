# One new row discarded the validated model

**Found by** an independent tester (a model) of the weights.

**Symptom.** The error rose from 0.33 to over 0.87 in the first call with `new_row_count=1`. With new rows, `fit` never fine-tuned.

**Cause.** A call ran either the trackers or the search.

**Fix.** Both run, and compete on the new rows. See [the explanation](../fit-protocol-and-isolation.md#the-choice-with-new-rows) for the alternatives and costs.

**Test.** `test_new_rows_neither_discard_nor_prevent_fine_tuning`.
