# A readmitted store uploaded its erased model again

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** After `client erase`, a change of the partition and `client rotate`, the agent's first upload held 45% of a marker from the old partition.

**Cause.** The agent read the cloud model only if it had none saved.

**Fix.** The saved cloud model holds a digest of the token. An erasure always ends the token, so a cycle with another one reads the model first, uploads nothing until it has, and [discards what it replaces](opening-store-keeps-replaced-model.md).

**Rejected.** A status request in every cycle would add a round trip to each sync.

**Cost.** One read of the model after each rotation, and after the upgrade.

**Test.** `test_readmitted_store_uploads_nothing_of_its_erased_model`.

**A bug of the fix.** The new read made a state of release 0.1.0, which has no secret yet, look like a lost one. `test_federation_and_state_of_release_0_1_0_keep_working` caught it. A saved cloud model now rules that out.
