# The reset of an optimizer overwrote the parameters of each validation pass

**Found by** an independent tester (a model) of the clients. Release 0.5.0 does not have it.

**Symptom.** If an optimizer or its wrapper kept `parameter.data`, every pass of `fit` started from the same parameters, and fine-tuning was never chosen.

**Cause.** The snapshot of an optimizer excludes the parameters by identity, so it had their aliases. Each pass loaded its parameters first, and restored the snapshot afterwards.

**Fix.** The reset comes first. Excluding aliases by their storage's address would have missed NumPy views.

**Test.** `test_alias_of_the_parameters_in_an_optimizer_changes_no_pass`.
