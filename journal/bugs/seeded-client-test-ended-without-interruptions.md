# The seeded test of interruptions could fail without a fault

**Found by** running it on the seeds 1 to 20 in both encodings.

**Symptom.** All 40 runs applied each parameter set at most once. One then failed the last assertion, which shows that the test has interrupted something.

**Cause.** It required an interrupted upload to be left at the end, but the run had retried them all. Cancellations depend on timing, so any seed could do that.

**Fix.** It requires ten interruptions in the whole run.

**Test.** `test_each_parameter_set_is_applied_at_most_once`.
