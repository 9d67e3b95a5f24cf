# A second log on one host passed as complete

**Found by** an independent tester (a model) who followed up leads in the operator's tools.

**Symptom.** It lacked a revocation that the first had been given with `--change-log`.

**Cause.** It got only the first log's next entry, which holds only what that log lacked.

**Fix.** It gets all entries that it lacks, at the cost of reading both. See [the explanation](../late-changes-and-branches.md#branches) for the alternatives and costs.

**Test.** `test_second_log_on_a_machine_gets_the_changes_that_the_first_was_given`.
