# Arrays that changed during `AsyncClient.sync` broke the recognition of a retry

**Found by** an independent tester (a model) of the client's fixes, as a lead from reading.

**Symptom.** Under `int8`, the retry of the values that were sent became a second upload. A retry whose arrays changed during the call raised `AssertionError`.

**Cause.** The parameters' digest was computed after an `await`, and the payload before it.

**Fix.** Both are computed in one step. A retry whose arrays change raises `OutcomeUnknownError`, and stays a retry. Copying the arrays first would hold a second model in memory for each waiting call.

**Test.** `test_retry_is_recognized_by_the_values_that_were_encoded`, `test_retry_whose_parameters_change_during_the_call_is_reported`.
