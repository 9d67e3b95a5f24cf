# A readmitted store uploaded its erased model again

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** After `client erase`, a change of the partition and `client rotate`, the agent's first upload held 45% of a marker from the old partition.

**Cause.** The agent read the cloud model only if it had none saved.

**Fix.** [The cluster refuses that upload](readmitted-client-uploads-its-erased-model.md), and the agent discards its models as after a rollback. A store that does not sync [reads the model in each cycle](opening-store-keeps-replaced-model.md).

**Removed again.** The agent first saved a digest of its token, and read the model whenever that changed. The cluster's refusal protects every client, so this second mechanism was deleted.

**Test.** `test_readmitted_store_uploads_nothing_of_its_erased_model`.
