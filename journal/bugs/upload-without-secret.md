# The agent uploaded without its secret

**Found by** an independent tester (a model) of the store agent.

**Symptom.** With an empty `secret.msgpack` the agent ignored the intact copy, reported an error, and uploaded a model that was trained without the secret weights of its periods.

**Cause.** Only the copy was allowed to be unreadable, and the sync did not depend on the secret.

**Fix.** Either readable file repairs the other. Without a secret the cycle forecasts and does not sync.

**Test.** `test_damaged_secret_is_taken_from_its_copy_or_prevents_the_upload`.
