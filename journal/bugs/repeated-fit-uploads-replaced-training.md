# A repeated `fit` uploaded training that a rollback had replaced

**Found by** an independent tester (a model) of rollbacks and extensions.

**Symptom.** `fit(parameters=...)` failed after a rollback, and its repetition uploaded those parameters.

**Cause.** The read inside `fit` raised `base_version`, although the program never got that model.

**Fix.** It rises only when `fit` returns, in both clients and both adapters. See [the explanation](../fit-protocol-and-isolation.md#one-exactly-once-protocol) for the alternatives and costs.

**Test.** `test_base_version_rises_only_when_fit_returns`.
