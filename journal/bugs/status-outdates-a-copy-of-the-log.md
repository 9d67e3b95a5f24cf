# A status outdates a complete copy of the log

**Found by** an independent tester (a model) who read the last fixes of the operator's tools.

**Symptom.** A log was copied after its last change, as the manual asks. `cluster status` ran 25 hours later, and another machine made a backup. Without the workstation, `resume` refused the copy as outdated. Without the status it resumes.

**Cause.** Since 2773d05 the status registers its log once a day, and a copy needs an entry of the last registration. That fix recorded this as its cost. The test passes at 434db60.

**Fix.** The daily renewal sets `renewal_time_ms`, which counts only for the 90 days, and keeps the `time_ms` that a copy must have. The state machine ignores the renewal of a registration that a later one has replaced.

A longer interval was rejected: it would still outdate copies, and drop a log before its 90 days.

**Cost.** `ChangeLogInfo` has one more field, which is left out while it is 0. With nodes of 0.3.0 the status registers daily as before.

**Test.** `test_status_without_a_change_does_not_outdate_a_copy_of_the_log` in `tests/transfer/test_log_completeness.py`.
