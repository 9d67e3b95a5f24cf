# `fit` trained from a stale model, and replaced an acknowledged upload

**Found by** an independent tester (a model) of the clients. 0.5.0 has it too.

**Symptom.** After `upload(trained)`, two of three nodes restarted. `fit` read version 0 from the third, trained from the initial parameters, and uploaded that once the quorum was back. The trained model was superseded without an error.

**Cause.** `fit` refused a stale model only if an incomplete call of `fit` itself might have been applied. An `upload`, or a `sync` whose model was late, raises no version floor either.

**Fix.** The read before a pass accepts no stale model, in both clients and both adapters. That deletes the two rules that judged one.

**Cost.** Without a quorum, `fit` raises `UnavailableError` before it trains, instead of `UploadRefusedError` afterwards. The repetition of a complete keyed call needs a quorum too.

**The adapters.** The same tester read that `TorchAdapter(...)` and `JaxAdapter.get_parameters()` load such a model, and the latter does not even show `is_stale`. They now accept a stale model only if it has the directory's
pending and acknowledged uploads, so a program can still start and predict without a quorum after a complete sync. Otherwise they wait, and raise `UnavailableError`. The check precedes the change of `base_version`.

**Tests.** `test_fit_does_not_train_from_a_stale_model_that_lacks_an_upload`, `test_adapter_accepts_a_stale_model_only_with_the_last_upload`.
