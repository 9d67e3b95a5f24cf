# A client that has never connected cannot bring its model after a `resume` or many rollbacks

**Found by** an independent tester (a model) of the cluster. **Open.** A regression against 0.5.0, which [an earlier fix](rollback-drops-the-model-of-an-unconnected-client.md) has only narrowed.

**Symptom.** The client's first `upload(trained)` raises `ModelReplacedError` after 17 rollbacks of the fleet, or after one that follows a `suspend` and `resume`. By the code, `fit` discards its `parameters` with a warning.

**Cause.** The status counts a client as unused only if it has no restore mark, and each of its versions has an entry in `replacements`, which keeps 16.

**No fix was tried,** for lack of time to test one before the release. A dropped entry may be a `--like` copy, and a restore may have lost the client's uploads, so a wider rule could apply training from a replaced model.
A call of `get_model` before the first upload avoids the refusal.

**Test.** The strict xfail `test_unconnected_client_brings_its_model_after_a_resumption_or_many_rollbacks`.
