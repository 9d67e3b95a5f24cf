# An extra state that had become a tensor was not restored

**Found by** an independent tester (a model) of the client library's fixes.

**Symptom.** A state that is `None` until training fits it made each restart raise "is saved, but missing in the module".

**Cause.** The sync saved it as a buffer, which the new module lacks.

**Fix.** Such a tensor goes to `set_extra_state`. A checkpoint records it like a buffer, since otherwise the next run took it for a constant, and the one after that lost it.

**Test.** `test_state_that_training_turns_into_a_tensor_survives_restarts`, `test_checkpoint_of_a_state_that_has_become_a_tensor_is_kept`.
