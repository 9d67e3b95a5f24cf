# Two gaps in the test for checkpoints of unknown age

**Found by** an independent tester (a model) of the adapters' fixes.

**Symptom.** A checkpoint from `named_parameters()` was still replaced before the first sync, and at the start after one with `keep_module=True`.

**Cause.** The test was skipped at sequence 0, and a kept module was recorded as a start's values.

**Fix.** It runs at every start, and only the first start is recorded.

**Test.** `tests/client/test_torch_unknown_values.py`: `test_checkpoint_from_named_parameters_is_refused_before_the_first_sync`.

**Again.** The same tester then showed that a seeded program's checkpoint was missed before the first sync, and with a sparsely trained embedding, because unchanged elements counted as not
closer. They are now left out (`test_checkpoint_of_a_seeded_and_sparsely_trained_embedding_is_refused`).

**A third time.** After one sync of a seeded dense model the checkpoint was hardly closer to that sync than to the first start, so the tester's script failed in some runs. A first start that has the federation's initial
parameters shows that the program's values are not random, so for those the correlation now suffices (`test_early_checkpoint_from_named_parameters_is_kept_or_refused`). The cost is a needless question for a partly random
module whose very instance has created the federation. A model of a few values stays open, since a random one can correlate by chance (`test_small_checkpoint_from_named_parameters_is_kept_or_refused`).

**Failed attempts at the open cases,** measured on random vectors. The fixed start has 256 values, and shares all but a noise of 0.01 with the initial parameters. Today's rule finds 83% of the checkpoints that are 0.01 from the last sync, and 1% at 0.02.

| Case | Rule | Result |
|---|---|---|
| Fixed start | The correlation alone | Finds all, and refuses all 1,000 partly random starts |
| Fixed start | Also ask if the values are significantly farther from the last sync than the first start's | Finds 1% at 0.02, 14% at 0.03 and all at 0.05, and refuses all 1,000 starts from newer pretrained values |
| Small model | Ask if the distance to the last sync is under a fifth of the first start's | With 5 values it finds 98%, but next to none if the first start had the initial parameters. It refuses 8% of the random starts of 17 values if one has 50 times the scale of the others |
