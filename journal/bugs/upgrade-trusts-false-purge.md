# The upgrade trusted a purge that 0.3.0 had falsely reported

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** Release 0.3.0 [skipped a damaged record](purge-skips-damaged-record.md) and logged `purge_finished`. After the upgrade, the status named no pending purge, and the erased upload stayed in its segment.

**Cause.** The node read 0.3.0's `purged-count.1`, so none of this release's fixes of the purge applied to earlier erasures.

**Fix.** The count is now in `purged-count.2`, and the old file is not read.

**Cost.** If a cluster has ever erased a client or deleted a federation, each node purges once after the upgrade.

**Test.** `test_purge_of_an_earlier_release_is_repeated`.
