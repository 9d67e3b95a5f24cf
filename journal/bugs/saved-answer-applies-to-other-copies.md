# A saved answer settled later, unrelated overlaps

**Found by** an independent tester (a model) of the store agent.

**Symptom.** With `--overlap sum` saved for two shifts, an export that was later appended twice was summed without a question. `--copies keep` for a second payment likewise kept repeated receipts.

**Cause.** `sum` skipped every check for copies, and one value of `--copies` answered four different questions.

**Fix.** `--copies` names its kind, as in `--copies lines=drop`. `sum` counts a copied day only if no blocks of the file overlap with different units, since it can then only have been given for copies.
New questions about a copied day offer `--copies days=keep`.

An independent tester (a model) of that fix found that `days=keep` still switched the check for repeated rows off in the whole file. It now exempts only the days that it has kept (`test_answer_for_whole_days_does_not_keep_a_partly_repeated_day`).

**Still summed.** A copied day in a file without shifts, under a `sum` that was saved for another store. Release 0.5.0 offered `sum` for exactly that file, and its answers must hold.
A later export of a shift whose units have grown has the rows of a third shift.

**Rejected.** Merging the detectors of `copies.py`: each has its own evidence and thresholds, and now its own answer.

**Tests.** `test_saved_answer_for_two_shifts_does_not_sum_a_later_repeated_export`, `test_answer_for_a_second_payment_does_not_apply_to_repeated_receipts`.
