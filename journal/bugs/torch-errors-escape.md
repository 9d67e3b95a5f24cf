# PyTorch's own errors escaped

**Found by** an independent tester (a model) who tested the clients.

**Symptom.** A sparse buffer failed the export, inference tensors failed a sync halfway through loading, and a lazy layer failed the constructor.

**Cause.** Buffers were inspected before their exclusion, and inference tensors were written outside that mode.

**Fix.** Unreadable buffers stay local, the load uses inference mode if the module has such a tensor, and a lazy shared layer is a `ConfigurationError`.

**Test.** `test_sparse_buffers_and_inference_tensors_do_not_stop_a_sync`, `test_lazy_layer_is_refused_by_name`.
