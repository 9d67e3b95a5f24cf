# A float counter named `normalizer/count` was uploaded

**Found by** an independent tester (a model) of the clients.

**Symptom.** The cluster held the sample count 48213.

**Cause.** The patterns knew only `.` and `_` as separators.

**Fix.** They also accept `/`, and the counters' pattern accepts camel case.

**Test.** `tests/client/test_jax_leaves.py`: `test_flattened_and_camel_case_names_are_classified_like_nested_ones`.
