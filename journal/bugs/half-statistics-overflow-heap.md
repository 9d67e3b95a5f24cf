# A float16 model with `int8` overflowed the heap

**Found by** an independent tester (a model) who reviewed the code.

**Symptom.** One valid sync aborted the coordinator with `double free or corruption`, and the client's failover aborted the next node.
It took the encoding `int8` and 16-bit running statistics that are not adjacent by name.

**Cause.** `project_floats` converted 16-bit floats into one buffer, whose size `Sketcher` computed from the ranges of the declared
layout. For `int8` it then replaced the ranges by those of the encoded layout, where all statistics are adjacent, and kept the size.

**Fix.** The size is no longer passed. The kernel allocates each range's buffer from the count that it then loops over. Sketches keep their bits.

**Test.** `test_int8_sketch_of_half_precision_statistics_that_are_not_adjacent`, which crashes the process without the fix.

## The other kernels of `attention/` and `compiled/`

Each was read for where the sizes of its buffers come from.

| Kernel | Bound |
|---|---|
| `compute_sketches`, `_project_levels` | `_get_address` checks the payload's size. Offsets come from the same schema, and a run's target is below 512 in a row of 576 |
| `_accumulate_floats` | Signs and rotations cover all declared floats, of which the encoded layout has a subset |
| `_blend_floats`, `_copy_first_inputs`, `blend_blocks` | `blend_rows` checks shapes and input counts, and clips regions to `size_bytes`. The holder passes the cache's slice size for inputs and outputs |
| `minimize_nonnegative` | Allocates its tableau, with a width of whole vectors above the variable count |
| `find_candidates`, `_scan_codes` | The capacity is the sum of its sources. Links are range-checked, and `upgrade_profile` bounds their count |
| `_store_rows` | Rows are reserved first. **A negative client index was not refused,** and now is. No caller passes one |
| `copy_ranges` | **Trusted the lengths of its arrays and the sign of the sizes,** and now checks both (`test_copy_refuses_sizes_that_fit_no_buffer`). No caller violates them |
| `compute_checksum` | Callers pass multiples of 64, which `RecordBatch` enforces, or the constant size of a header |
