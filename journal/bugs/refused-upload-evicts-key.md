# A refused upload evicted a key

**Found by** an independent tester (a model) of clients across restores, as a lead.

**Symptom.** After a refused upload with a new key, the retry of the 64th newest key was applied again.

**Cause.** The pending upload counted toward the 64, although it might never be applied.

**Fix.** It is kept in addition to them. The state can have one more entry.

**Test.** `test_refused_upload_evicts_no_key`.
