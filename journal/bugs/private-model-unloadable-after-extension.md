# The private model could not be loaded after an extension

**Found by** an independent tester (a model) of rollbacks and extensions.

**Symptom.** `load_private_model()` raised `KeyError` or a misleading `ConfigurationError` at every start.

**Cause.** Only `fit` converted the stored models to the current shape.

**Fix.** Both adapters fill the stored model into the current one. `load_fit_parameters()` needs no cluster, and still returns the shape of the last `fit`.

**Test.** `test_private_model_loads_after_an_extension`.
