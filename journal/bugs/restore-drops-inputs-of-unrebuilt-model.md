# A restore drops the old inputs of a model that waits for its rebuild

**Found by** an independent tester (a model), by reading the fixes of the continuous backup.

**Symptom.** A current model had an erased input, and was not rebuilt yet. Its other inputs were older than `upload_retention_s`. The cluster served them, and its restore did not.

**Cause.** The restore took the uploads that never expire from `list_required_ids`, which has only those needed to serve.

**Fix.** `ClientRows.pinned_ids` has all inputs of current models, as the expiry has.

**Wrong guess.** The lead also named `replaced_upload_id`. [That was pinned already](archive-restore-drops-replaced-latest-upload.md), and serving does not need it. The first test failed in the source too, since `erase` rebuilds the models at once: the bug needs an interrupted erasure.

**Test.** `test_restore_keeps_the_expired_inputs_of_a_model_with_an_erased_input` in `tests/archive/test_damaged_restores.py`.
