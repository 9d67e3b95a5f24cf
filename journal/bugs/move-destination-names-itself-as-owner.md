# A move's destination names itself as the owner to take over from

**Found by** an independent tester (a model) who read the fixes of restores and tried to break them.

**Symptom.** After the loss of the source, `resume` in the destination wanted the statement that this very cluster was stopped for good.

**Cause.** The destination of the chain's last record counted as another owner without a comparison. The tests' helpers always state the take-over, so none
noticed a needless demand.

**Fix.** It is compared with the cluster's own id.

**Test.** `test_no_statement_is_needed_where_no_other_cluster_can_serve` in `tests/transfer/test_suspended_copies.py`, which also resumes without any option.
