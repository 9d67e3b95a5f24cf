# A readmitted client uploads its erased model again

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A store is erased, moved to another partition and readmitted, as the manual prescribes so that nothing crosses. Its agent trains on from its saved model. A marker from the old partition is 22% of another store's model afterwards.

**Cause.** An erasure replaces a client's models as a rollback does, but refused no training from them.

**Fix.** An upload whose base version, or else version floor, is an erased version above 0 gets `model_replaced`, and the status reports the erasure's version as `rollback_version`. So the agent, `fit` and the adapters reload. The coordinator checks it, since a node that accepts the new token has applied the erasure. Raising `min_base_version` in the rule was tried first. It needed a level, and also refused training from version 0, which holds nothing of the client.

**Cost.** It caused [a bug of its own](restore-refuses-readmitted-client.md), of which one case is open.

**Test.** `test_readmitted_client_cannot_upload_its_erased_model_again`.
