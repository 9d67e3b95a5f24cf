# An outdated replica of an S3 archive passes for the original

**Found by** an independent tester (a model) who tested the code's assumptions about other software.

**Symptom.** A site was restored from a copy of MinIO's data directory. `resume` said "revoked: none", and a token that was revoked after the copy worked.

**Cause.** A copy was recognized by the change time of one object, on the assumption that no copy preserves it. In S3 that time is ordinary metadata, which
replication keeps.

**Fix.** The owner's progress object names its S3 URL, and any other URL needs `--trust-credentials`. Directories are still recognized by the change time, since
nodes may mount one at different paths.

**Test.** `test_replica_of_an_archive_in_s3_is_incomplete` in `tests/transfer/test_suspended_copies.py`.

**Limit.** A replica that takes over the original's URL, or a block-level snapshot of a directory, has every byte and name of an original whose owner stopped
earlier. It still passes.

**Cost.** Another URL for the same bucket asks needlessly.

The cases that remain open are in [a list of their own](undecidable-restores.md).
