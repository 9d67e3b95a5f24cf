# `cluster status` did not start a log

**Found by** an independent tester (a model) who followed up leads in the operator's tools.

**Symptom.** The documented remedy for changes by HTTP did nothing.

**Cause.** It skipped all federations unless the file existed.

**Fix.** It always logs. It still does not register its log, or every monitoring host would block a later `resume`. The registered logs on its machine get the entry too. See [the explanation](../late-changes-and-branches.md#branches) for the alternatives and costs.

**Test.** `test_status_starts_a_log`.
