# Slow reads on one slice's holders delayed receipts by 20 s

**Found by** an independent tester (a model) of the storage.

**Symptom.** On seven nodes, with reads of 20 s on the three holders of one slice, twelve syncs got `model_pending` after 11 to 20 s.

**Cause and fix.** See [slow-blend-expires-upload.md](slow-blend-expires-upload.md). The models now come from a
[stand-in](lost-slice-stalls-models.md).

**Test.** `tests/server/test_slow_blends.py`: `test_hanging_blends_block_neither_their_receipts_nor_the_models_of_another_federation`.
