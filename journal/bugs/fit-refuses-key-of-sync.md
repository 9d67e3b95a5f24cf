# `fit` refuses a key that `sync` has used (intended)

**Found by** an independent tester (a model) of the client library's fixes.

**Symptom.** `fit(key=K)` after `upload(key=K)` raises `KeyConflictError`, but the manual said that it returns without training. 0.5.0 uploaded again.

**Cause.** `fit` now uploads with the caller's key, so that each key is applied once.

**Fix.** The manual states the conflict. Returning without training would silently stop a program that gives one key to both calls in each step.

**Test.** None: the behavior is unchanged.
