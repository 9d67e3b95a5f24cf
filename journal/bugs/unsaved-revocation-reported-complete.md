# A revocation that could not be saved is reported as complete

**Found by** an independent tester (a model) who tested an operator's first month with default settings.

**Symptom.** With a read-only admin directory and no archive, `client revoke` warned and exited with 0. A restore revived the token.

**Cause.** Every failed write of a saved state was a warning.

**Fix.** A change that ends a token raises `ChangePendingError` if it cannot be saved, as it does for an unreachable archive. It stays in effect, and a
repetition saves it. A deletion or replacement is refused beforehand. An unreadable state is renamed instead of overwritten.

**Test.** `test_revocation_that_cannot_be_saved_takes_effect_and_fails_its_command` in `tests/transfer/test_without_archive.py`. It replaces a test that
asserted the warning.

**Cost.** Without an archive, those commands need a writable directory for their admin file.
