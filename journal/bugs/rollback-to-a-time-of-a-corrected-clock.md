# A rollback to a time trusts a clock that has been corrected since

**Found by** the developer of the rollback fixes.

**Symptom.** A node's clock was 300 s slow for all uploads around a time, and was then set. `rollback --to` kept the later uploads.

**Cause.** The times were in order, and the clocks agreed again, so neither check saw the error.

**Fix.** A node notes the wall clock's offset from the monotonic one whenever it dates a round. A time is refused if it falls into a period with another offset than the present one.

An independent tester (a model) of that fix found that only rounds were noted. A rollback under a slow clock, with no upload beside it, then survived a rollback to the true time before it. Rollbacks, copies and rebuilt models now take their time from the same function.

**Still open.** The periods are in memory, so a restart forgets them, and the monotonic clock cannot be compared across a reboot. A clock that is corrected during the reboot leaves no trace on that node. The ledger's own time was considered as a reference, but it stops without a quorum, so every outage would look like a slow clock.

**Cost.** One more clock read for each round, not measured. A machine that was suspended for over 5 s looks like one whose clock was set, so earlier times need `--to-round`.

**Test.** `test_time_after_which_a_since_corrected_clock_has_dated_all_uploads`. Its case with a restart is an expected failure. `test_time_before_a_rollback_that_a_since_corrected_clock_has_dated`.
