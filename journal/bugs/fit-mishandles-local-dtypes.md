# `fit` truncated local tensors

**Found by** an independent tester (a model) of the client library.

**Symptom.** With `local_parameters={"bias": 0}` the bias stayed 0. A complex tensor raised `KeyError`.

**Cause.** Results were cast without a rule, and the dtype's name was looked up without a check.

**Fix.** A cast that changes an integer or boolean value raises `InvalidUploadError`, and so does a dtype that cannot be stored. NumPy's `same_kind` would also have refused whole numbers in a float array, which worked. A complex local tensor is still unsupported in `fit`.

**Test.** `test_local_tensor_whose_dtype_cannot_be_trained_is_refused`.
