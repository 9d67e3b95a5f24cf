# `convert_to_parameters` uploaded counters

**Found by** the review of the known issues of 0.5.0.

**Symptom.** BatchNorm's `num_batches_tracked` told the cluster how much data a client has.

**Cause.** The conversion kept every entry of a `state_dict`.

**Fix.** It omits integers that are named as counters, and the client sends zeros for those that an existing federation has. Zeros in the conversion would have reset the module's counter at each load. The cost: a module with its own counter needs `strict=False`. A float counter looks like a trained scalar there, and only the adapters omit it.

**Correction.** This [reset programs' own counters](conversion-resets-counters.md), so only `num_batches_tracked` is omitted now.

**Test.** `test_converted_state_dict_uploads_no_counter`.
