# A resize made the loss of uploads final

**Found by** the project's own review, and listed as a known issue together with disks that are replaced in turn.

**Symptom.** Uploads were lost because disks were swapped before the previous node was ready. An earlier disk can bring them back, but not after a resize.

**Cause.** A resize converts only readable uploads, and then deletes the old layout. A shrink also erases the disk of a removed index when it returns.

**Fix.** `cluster resize` refuses a shrink or another layout while a node reports lost uploads, until `--accept-missing` states that no such disk will return. Other resizes keep the fragments' meaning.

**Rejected.** Reading the old layout after the switch: the ledger would have to keep every earlier configuration, and each node the remains of lost uploads. Letting a wiped node vote only after its repair, so that the second swap
stops the cluster: the bytes are gone all the same, and then so is the quorum. The swap itself exceeds the promised minority, and stays a known issue.

**Limits.** The HTTP call does not ask, and neither does a resize during which the loss occurs.

**Test.** `test_resize_that_would_make_a_loss_final_is_refused_until_the_disk_returns`.

**Replacements (found by an independent tester, a model, of this fix)** erase the earlier disk too, and are now refused in the same way.
