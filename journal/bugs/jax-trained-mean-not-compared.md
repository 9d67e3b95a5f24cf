# Trained JAX leaves named `mean` and `var` did not count toward similarity

**Found by** an independent tester (a model) of the clients.

**Symptom.** Two groups with opposite Bayesian weights were averaged, at a squared error of 0.70 against 0.0005 in 0.3.0.

**Cause.** The fix for NNX's running statistics took every such pair outside `params` for one.

**Fix.** A pair is exported as statistics only if it consists of NNX variables, stands beside a `scale`, `bias`, `offset` or `count`, or is outside the tree's `params`. The adapter accepts a federation with either name.

**Test.** `tests/client/test_jax_leaves.py`: `test_trained_mean_and_variance_are_no_statistics`.
