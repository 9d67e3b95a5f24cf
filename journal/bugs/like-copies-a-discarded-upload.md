# `--like` copies an upload that a rollback has discarded

**Found by** an independent tester (a model) of the models' lifecycle.

**Symptom.** After the rollback of a canary, a new client gets the model of an unlisted one, with the canary's discarded upload at weight 0.5.

**Cause.** The check of inputs knew erasures, revocations and partitions, but not rollbacks.

**Fix.** A first model, and its rebuild, follow the owner's rollbacks backward, and leave out an upload above the one that was restored. A rollback of other clients still copies such an input, since it promises the lineage of its point.

**Test.** `test_first_model_has_no_discarded_upload`.
