# A slow archive lets `resume` suspend a serving owner

**Found by** an independent tester (a model) who tested the code's assumptions about other software.

**Symptom.** Each S3 request of the owner took 3 s longer, and none failed. A plain `resume` of a copy, repeated when refused, succeeded, and the owner
suspended the federation.

**Cause.** The owner writes its progress once in about six sequential requests, so it missed the three intervals for which `resume` watches. Silence counted as
a loss.

**Fix.** Silence no longer permits anything: see [the statement](rehearsal-takes-over-stopped-cluster.md) and [the
probe](old-owner-acknowledges-after-take-over.md). A longer watch would only have moved the threshold.

**Test.** `test_owner_without_its_archive_is_not_taken_over_and_keeps_its_uploads_if_it_is` in `tests/transfer/test_statements.py` has the limit of this case,
an owner that writes nothing.
