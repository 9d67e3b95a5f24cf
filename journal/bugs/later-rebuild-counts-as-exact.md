# A rollback calls a later rebuild exact if the lineage at its target has expired

**Found by** an independent tester (a model) of the core. It is open.

**Symptom.** A client was offline for longer than `history_retention_s`, and an erasure rebuilt its model. A rollback to a round before the erasure copied the rebuilt version, and called it exact. All its inputs precede that round.

**Cause.** `_skip_later_rebuilds` tells a rebuild from an upload's first model by the previous lineage, and takes a missing one for a first model.

**Fix.** None was tried, for lack of time. The source could count as inexact if the previous version is neither initial nor erased, and has no lineage.

**Test.** `test_rebuild_after_the_point_is_no_exact_source_if_the_earlier_lineage_has_expired` is a strict xfail.
