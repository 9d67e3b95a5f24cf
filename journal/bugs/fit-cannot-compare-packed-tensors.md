# `fit` raised for a frozen tensor of a rare dtype

**Found by** an independent tester (a model) of the client library's fixes.

**Symptom.** `NotImplementedError` for `float4_e2m1fn_x2` and `complex32`, which 0.5.0 accepted.

**Cause.** The reset of frozen tensors called `torch.equal`, which lacks these dtypes.

**Fix.** It compares views as integers of the same size. A digest would hash up to 1 GiB before each pass.

**Test.** `test_fit_accepts_a_frozen_tensor_that_torch_cannot_compare`.
