# A move or restore forgot that a caller revokes without a log

**Found by** an independent tester (a model) who read the fixes of the operator's tools.

**Symptom.** A program had revoked tokens by plain HTTP. After a move or a restore in another cluster, and a backup there, its next revocation was undone by a `resume` that asked nothing.

**Cause.** The first registration in a new cluster drops the old cluster's logs, which get no further changes. It dropped [the marker for such callers](restore-undoes-unlogged-revocation.md) too, although they follow the federation.

**Fix.** From entries of version 6, only its age of 90 days ends the marker.

**Cost.** `resume` needs `--trust-credentials` for the rest of those days, even if that caller is gone.

**Test.** `test_caller_without_a_log_stays_listed_in_another_cluster`.
