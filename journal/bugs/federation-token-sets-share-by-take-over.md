# A federation's token raises its share through a resumption

**Found by** an independent tester (a model) who read the fixes of restores and tried to break them.

**Symptom.** Without an archive, a federation's owner suspended it and sent `later_settings` with the resumption. Its share went from 1 to 1,000, and its
storage limit was gone.

**Cause.** [The repetition of settings](resume-shortens-retention.md) opened a second way to change them, without the scope check of the first.

**Fix.** The request gets 403 before any change if its own settings would alter either value.

**Test.** `test_federation_token_cannot_change_its_quotas_by_a_resumption` in `tests/transfer/test_without_archive.py`.
