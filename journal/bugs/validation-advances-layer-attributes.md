# Validation advanced the plain attributes of a layer

**Found by** the maintainers, as a known issue of 0.5.0.

**Symptom.** A layer with a step count or a tensor outside its buffers gave other uploads under `fit` than under `sync`.

**Cause.** Attributes were restored only beside a non-persistent buffer that had changed.

**Fix.** That condition is deleted. All attributes of the program's layers are bound to their earlier objects again, and tensors get their earlier values. Restoring only numbers and tensors was rejected: a cache could return to its earlier size while a tuple still describes the later one.

**Test.** `test_layers_with_side_effects_give_the_uploads_of_sync[WarmingLayer-*]`.

**Not reset.** The global random generators. Another thread would draw the same numbers twice, which for Opacus is the same noise in two uploads.

**Cost.** `fit` copies the tensors in such attributes, and a cache that only validation fills is computed again.

**A regression of that fix,** found by an independent tester (a model) of this fix. A list was not reset while its running sum was, so a window's mean stayed at 2.48 for 9.94. Half a reset is a state that the layer never had. A constant of 120 MB also cost 40 times the CPU. The layers now use the optimizers' `Snapshot`, which restores containers in place, and a layer above 4 MiB of attributes is left alone as a whole (`WindowLayer` in the same test). An interrupt during the upload had also reset the uploaded pass's attributes (`test_call_that_is_interrupted_in_its_upload_keeps_the_attributes_of_its_pass`).

**A regression of that repair,** found by an independent tester (a model) of the clients. Beyond 4 MiB the non-persistent buffers were still reset, but not a `cached_length` beside them, so `fit` raised. Such a layer's attributes are bound to their earlier objects again, without a copy of their contents, as in 0.5.0 (`test_cache_and_its_length_are_reset_together_beside_a_large_attribute`).

**A regression of that one,** found by an independent tester (a model) of the late changes. Beside any non-persistent buffer, even a constant mask, a large layer's sum was reset but not its list. Such a layer is now left alone unless a buffer has changed, which was the condition of 0.5.0. Then each attribute of up to 4 MiB also gets its earlier contents, at the cost of a copy (`test_list_and_its_sum_agree_in_a_large_layer`). Always resetting the small attributes was rejected, since the large one may be the list. **Still open,** as in 0.5.0: a container above 4 MiB that changes together with a buffer is not reset with its sum. It is that test's expected failure.
