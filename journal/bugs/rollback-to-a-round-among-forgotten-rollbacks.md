# After 17 rollbacks, a rollback to a round gives a later model

**Found by** two independent testers (models), of the models' lifecycle and of the recorded requests.

**Symptom.** A client is rolled back 17 times without a sync. A rollback to a round between the first two gives it a model from after that round, and reports success.

**Cause.** A copy has old inputs, so only the client's list of replacements dates it. That list keeps the first and the last 15.

**Fix.** A version in the gap of a full list counts as expired, unless it is the model of a round, which has no `time_ms`. So the rollback is refused, or reported as inexact with `--allow-expired`. A flag in the history row would have changed the checkpoints' format.

**Test.** `test_round_among_forgotten_rollbacks_is_refused`.
