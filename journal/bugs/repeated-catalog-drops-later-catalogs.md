# A repeated `extend-catalog` discards the later catalogs

**Found by** an independent tester (a model) who read the fixes of restores and tried to break them.

**Symptom.** Of two catalogs after the backup, only the first had extended the model. After its repetition, `resume` silently left the second unregistered.

**Cause.** The repetition counted as the operator's change of `catalog_fingerprints`, which outranks the archive.

**Fix.** The later list wins if it has all of the copy's entries.

**Test.** `test_repeated_catalog_does_not_discard_the_later_ones` in `tests/transfer/test_suspended_copies.py`.
