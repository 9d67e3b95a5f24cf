# A client of 0.1.0 could not sync with `int8` after its upgrade

**Found by** an independent tester (a model) who tested the store agent.

**Symptom.** Every cycle was told to upgrade.

**Cause.** 0.1.0 had saved the tensors without the encoding, and nothing fetched them again.

**Fix.** A state of format 1 without an acknowledged upload reads the schema again.

**Test.** `test_state_that_missed_the_encoding_of_its_federation_is_repaired`.
