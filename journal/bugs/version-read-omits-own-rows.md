# `get_model(version=...)` omitted the own embedding rows

**Found by** an independent tester (a model) of the client library.

**Symptom.** The current version had 0.905 instead of 2.0 in an own row, and `cloud_parameters` shared its arrays.

**Cause.** That path skipped `OwnRows`.

**Fix.** It restores the rows of the latest upload's versions, without recording the model as the start of the next upload. It costs one copy of the model.

**Test.** `test_own_rows_are_not_diluted_and_survive_a_restart`.
