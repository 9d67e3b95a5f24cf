# A workstation's clock unlisted all other change logs

**Found by** an independent tester (a model) who read the operator's tools.

**Symptom.** After `cluster status` with a clock 100 days ahead, the federation listed only that log, so a restore would ask for no other.

**Cause.** The state machine expires logs by the time that the caller states.

**Fix.** A node refuses a registration that would unlist a log with more than a day left by its own clock. The status warns, and other commands fail and name the clock. The state machine is unchanged.

**Cost.** Such a workstation cannot revoke or back up until the clock is corrected.

**Test.** `test_status_with_a_clock_far_ahead_unlists_no_log`. `test_status_keeps_a_log_listed_for_90_days` used future times, and now has the same intervals in the past.
