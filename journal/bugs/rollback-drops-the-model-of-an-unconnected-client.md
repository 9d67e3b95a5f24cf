# After a rollback, `fit` drops the trained model of a client that has never connected

**Found by** an independent tester (a model) of the client library. A regression against 0.5.0.

**Symptom.** All clients were enrolled, some synced, and the fleet was rolled back. The first `fit(parameters=trained)` of another client trained from the initial parameters without a log line, and its first `upload(trained)` raised `ModelReplacedError`.

**Cause.** A rollback gives a version to clients at version 0 too. A library without state takes an unread rollback to mean that its caller may hold a replaced model, although such a client has only had the initial parameters.

**Fix.** The status reports no unread rollback for a client that has no upload and no restore mark, and whose versions are all rollbacks to the initial parameters. No replicated rule changes. `fit` logs a warning whenever it discards `parameters`.
Testing only the sequence would be wrong: a client enrolled with `--like` holds a replaced model without an upload.

**Cost.** A client that has read version 0 and has no applied upload looks the same. If it loses its state directory after the rollback, [its refused training is applied](refused-first-training-returns-without-state.md), as in 0.5.0.
The fix [misses two cases](unconnected-client-still-loses-its-model.md). After a restore or a `resume` the cluster cannot know that a client had never connected, so `fit` still discards its `parameters` after a later rollback, now with the warning. A call of `get_model` before it avoids that.

**Tests.** `test_client_that_has_never_connected_brings_a_trained_model` and `test_client_without_its_state_cannot_bring_a_replaced_model`.
