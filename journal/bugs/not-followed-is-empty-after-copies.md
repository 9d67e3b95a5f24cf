# `client list --not-followed` was empty after a restore in place

**Found by** an independent tester (a model) who followed up leads in the operator's tools.

**Symptom.** It said that all stores were back.

**Cause.** It compared uploads only with an import's round.

**Fix.** The restore point counts too. See [the explanation](../late-changes-and-branches.md#backups-and-versions) for the alternatives and costs.

**Test.** `test_clients_have_not_followed_a_restore_in_place_until_they_upload`.
