# A revocation reached the tokens of a namesake, and missed those behind an evicted token

**Found by** an independent tester (a model) of the changes to named tokens. It saw the first, and read the second.

**Symptom.** Revoking a federation's owner `ci` also revoked a token that the cluster's owner `ci` had created under
0.5.0. If the limit of 64 had evicted the middle token of a chain, the last one survived the revocation of the first.

**Cause.** A token from before level 2 records only its creator's name, and can outlast that creator.

**Fix.** The audit entry of the creation has the creator's id, so `list_descendants` uses that, and the name only if the
entry is gone. From level 2, the limit evicts no owner that such a token may descend from. One pass now serves all the
revocations of an archive check, which took one pass each.

**Test.** `test_revocation_before_level_2_ends_the_descendants_but_not_those_of_a_namesake`,
`test_limit_evicts_no_token_that_links_an_older_token_to_its_ancestor`.

**Cost.** A revocation scans the audit log if a named token has created one before level 2.
