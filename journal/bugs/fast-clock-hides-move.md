# A backup from a host with a fast clock hid a later move or deletion

**Found by** an independent tester (a model) who read the operator's tools. The test below confirmed it.

**Symptom.** `resume` needed neither `--undelete` nor the destination's log.

**Cause.** The last event was chosen by the clocks of the workstations.

**Fix.** Within one history the cluster's rounds decide: a `state` whose round is not after that of an end precedes it. Events of different histories are still ordered by those clocks.

**Test.** `test_backup_from_a_host_with_a_fast_clock_hides_no_later_end`.
