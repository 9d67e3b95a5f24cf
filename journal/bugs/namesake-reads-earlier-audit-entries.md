# The owner of a namesake read the earlier federation's audit entries

**Found by** an independent tester (a model) who tested access.

**Symptom.** After a deletion and the restore of an unrelated federation under the name, its owner read the earlier
creation entry, and could not use the earlier token names.

**Cause.** An entry from before its federation existed has an empty `origin_id`, which matched every origin. Token names
were compared by the federation's name alone.

**Fix.** Origins must be equal. A successful request that has created its federation gets the origin with its outcome.
From level 2, a token's name and the limit of 64 apply within one origin.

**Test.** `test_owner_of_a_namesake_sees_no_earlier_entry_and_can_use_the_earlier_token_names`.

**Cost and limits.** Creation entries of earlier releases, and those whose outcome was lost, are visible only to the
cluster's tokens.
