# `fit` refused a module with a frozen, exported backbone

**Found by** an independent tester (a model) of the late changes. Release 0.5.0 does not have it.

**Symptom.** `fit` raised `ConfigurationError` for a module whose `train` skips a backbone from `torch.export`, although its `eval()` works.

**Cause.** The early check for exported modules called `eval()` on each graph, which `fit` never does.

**Fix.** It calls `eval()` on the root, if that contains a graph.

**Cost.** Such a module changes its mode twice more in each call.

**Test.** `test_fit_accepts_an_exported_backbone_that_eval_skips`.
