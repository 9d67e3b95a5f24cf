# `TorchAdapter` bypassed a module's own `eval()`

**Found by** an independent tester (a model) of the clients. Release 0.5.0 does not have it.

**Symptom.** A module that turns dropout off in its `eval()` predicted with dropout after `sync` or `fit`. One whose `train` has no parameter raised `TypeError`.

**Cause.** The [fix for loralib](fit-corrupts-frozen-backbone.md) leaves evaluation mode for every layer that overrides `train` or `eval`, and returned only with `train(False)`.

**Fix.** `set_modes` repeats the program's calls: `eval()` on the outermost layer in evaluation mode, and `train(False)` below it, as torch does. An override without a parameter gets none.

**Rejected.** The tester proposed `eval()` on every layer that overrides it, and `train()` without an argument. The first calls code that the parent's `eval()` never reaches, and the second fails for `train(self, mode)`. Both have a test case.

**A bug in this fix.** An independent tester (a model) who read it found that the adapter then called an `eval` that scores a batch, which raised, and one that freezes a backbone. It now calls only an `eval` without required parameters beside an override of `train`. `test_sync_calls_no_eval_that_has_another_purpose` shows it.

That repair first also skipped an `eval` with an optional parameter, which the tester found too. Accepting those makes `sync` raise `TypeError` for a scoring method whose parameters all have defaults, as a further tester (a model) showed. That error is preferred to the silent one, and is a strict xfail.

**Open.** If a program, or a parent's `eval`, calls `eval()` on a child too, that call is not repeated. The case `forwarding` is a strict xfail. Release 0.5.0 is right there, since it never left evaluation mode.

**Test.** `test_call_keeps_the_evaluation_mode`.
