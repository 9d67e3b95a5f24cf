# Both clusters served after `suspend` and `resume`

**Found by** an independent tester (a model) who tested backups, restores and moves.

**Symptom.** The source of an unconfirmed move was resumed without any override, while the destination was only frozen.

**Cause.** The suspension forgot the hand-over.

**Fix.** The ledger keeps it until the source serves again. `resume` needs the destination's log as an option, or `--trust-credentials`. Nothing can fence an unreachable cluster, so that override is the operator's word. See [the explanation](../late-changes-and-branches.md#branches) for the alternatives and costs.

**Test.** `test_one_cluster_takes_over_when_the_other_is_lost_after_the_hand_over`.
