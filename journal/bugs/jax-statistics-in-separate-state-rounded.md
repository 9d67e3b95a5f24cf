# A fix let `int8` round statistics in a separate state tree

**Found by** an independent tester (a model) of the adapters' fixes.

**Symptom.** With `params` and `state` as two subtrees, variances of 0.01 came back as 0 or 1.

**Cause.** [The narrower rule](jax-trained-mean-not-compared.md) required a `scale` or `bias` beside the pair.

**Fix.** A pair also counts if the tree marks its trained leaves, or if a `count` stands beside it.

**Test.** `tests/client/test_jax_leaves.py`: `test_statistics_outside_the_parameters_or_beside_a_count_get_the_prefix`.
