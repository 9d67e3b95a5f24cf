# A repeated day under another title counted twice

**Found by** an independent tester (a model) of the store agent.

**Symptom.** Two exports below `Exported by day shift` and `Exported by late shift` gave 2,211 units for 1,890, with no question. Codes that differed in letter case did the same.

**Cause.** Only rows across a header or under one title were compared, and codes were compared as written.

**Fix.** Any two counted blocks that share a key get the question. Two shifts have the same rows as a noon and a closing export, so there are two new answers: `sum-sections` and `replace-blocks`. `sum` would have been too wide for shifts, since it also sums a later repeated export. Codes are compared in lower case, unless that merges two of one block.

**Rejected.** Asking only if the later block has at least the earlier one's units would ask about real shifts too, but on some later morning and not at the set-up.

**Cost.** A report with a section for each shift or till needs one more answer.

**Test.** `test_overlapping_exports_give_the_true_total_or_a_question`, `test_answer_for_two_shifts_does_not_sum_a_repeated_export`.
