# About 30 restores made every backup of a cluster unusable

**Found by** an independent tester (a model), whose part was the archive, backups and moves.

**Symptom.** The 29th `restore --replace` deleted its federation and was stuck. An untouched federation could not be restored either.

**Cause.** A backfill reserves the whole span of its source's ids, up to 2^40. Each reservation lies within every other federation's span, so the spans doubled.

**Fix.** A federation above the limit is imported whole, from a file, a move or the archive. That import closes gaps over 2^32, and needs no new level.

**Rejected.** A piecewise map of the ids for a backfill. It would change the rule, the base and the manifest's predecessor.

**Cost.** Such a federation serves only after its whole history has been imported.

**Test.** `tests/archive/test_sparse_upload_ids.py`.
