# One federation could remove all refusal entries

**Found by** an independent tester (a model) who tested access.

**Symptom.** With 130 short-lived tokens and 6,500 refused requests, an owner removed the refusal entries of another
federation and of unknown tokens.

**Cause.** All refusals were one group, which lost its oldest entry.

**Fix.** From level 2 they are grouped by the refused token's federation, and the largest group loses its oldest. An
entry that is updated across the finalization stays in its group.

**Test.** `test_refusals_of_one_federation_displace_no_others_from_level_2`.

**Cost and limits.** A node's 4,096 unflushed entries are still shared by all federations.
