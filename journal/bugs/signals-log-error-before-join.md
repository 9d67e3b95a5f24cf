# A node that had not joined logged `signals_failed`

**Found by** an independent tester (a model) of the core, in the logs of several runs.

**Symptom.** A traceback at level `error`, once a minute for each federation.

**Cause.** The task for the signals' metrics expected only an incomplete history, and not a node that does not serve.

**Fix.** It skips a federation at any retryable error.

**Test.** `test_node_that_does_not_serve_logs_no_error_for_the_signals`.
