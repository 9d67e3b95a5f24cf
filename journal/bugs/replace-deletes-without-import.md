# `restore --replace` could delete a federation and import nothing

**Found by** an independent tester (a model) who read the code of restores. It was shown in the state machine only.

**Symptom.** If the node paused for over 20 s after it had committed the initial parameters, only the deletion applied. Clients got a final 401 until the command was repeated.

**Cause.** The two records share an entry, but each has its own verdict, and the creation's chunks had expired.

**Fix.** The deletion names the creation's attempt, and is rejected if its chunks are gone. The request gets a 503.

**Test.** `test_replacement_deletes_a_federation_only_if_it_creates_the_import`.
