# One node advised a restore for a moved lineage whose erased input had expired

**Found by** an independent tester (a model) of the core, by reading.

**Symptom.** A current model with an erased input was moved to a one-node cluster. Once the input's receipt had expired, its lineage got 503 with "restore a backup", instead of 410.

**Cause.** One node takes a missing input for damage if the model's round id is above the history horizon. A moved current model keeps the source's round id, which can be far above it.
A restore assigns a new one, so it does not show the bug.

**Fix.** The check skips a current model that has an erased input. The inputs of any other current model are pinned.

**Cost.** Damage that hides an input of such a model gives `expired` for its lineage.

**Test.** `test_single_node_answers_expired_for_a_moved_model_whose_erased_input_has_expired`.
