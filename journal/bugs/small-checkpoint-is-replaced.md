# A small checkpoint from `named_parameters()` was replaced

**Found by** the maintainers, as a known issue of 0.5.0.

**Symptom.** Without `keep_module`, a model of five parameters lost its checkpoint to the last sync. Only `replaced-*.pt` had the values.

**Cause.** Unrecorded values counted as trained only if they correlated with the last sync beyond chance, which five values cannot.

**Fix.** The values are not all the evidence. PyTorch counts each tensor's in-place writes, and `load_state_dict` adds one. The first start records that count, and unknown values with a higher one raise.

**Test.** `test_small_checkpoint_from_named_parameters_is_refused`. `test_small_checkpoint_from_named_parameters_is_kept_or_saved` now writes through `.data`, which is not counted, so that it still reaches the saved copy.

**Rejected.** Requiring `keep_module` always. It would break every program of 0.5.0 that restarts with a new module.

**Cost.** The start values have format 3. A state directory of an earlier release gets its counts at its next start.

**A regression, and the rest,** found by an independent tester (a model) of this fix. A further `nn.init` call refused a new module of 1,537 parameters, so the count now decides only below 64 values (`test_new_module_with_a_further_initialization_is_replaced_without_an_error`). The count shows nothing if the first start loaded a file too, or with `assign=True`. That stays open: `test_small_checkpoint_beside_a_loaded_first_start_is_kept_or_refused`.
