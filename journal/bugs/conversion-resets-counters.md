# The conversion reset a program's own counters

**Found by** an independent tester (a model) of the client library's fixes.

**Symptom.** A program of 0.5.0 that restarts from `get_model()` had a `global_step` of 10 instead of 30 after the upgrade, without an error.

**Cause.** [An earlier fix](conversion-uploads-counters.md) omitted every integer that is named as a counter, and uploaded zeros. Without an adapter, the federation can have the only saved copy. That fix's test read only the result of `sync`, which omits the counters.

**Fix.** Both conversions omit only `num_batches_tracked`, which PyTorch does not require for a load. This undoes part of the earlier fix: other counters are uploaded as by 0.5.0, which is a known issue again. Omitting them in both directions was rejected, since a restart would still begin at 0. Also open: a `sync` of 0.5.0 that included `num_batches_tracked` has another digest than its retry.

**Test.** `test_conversions_preserve_a_programs_counters_across_a_restart`. Expected failures: `test_conversion_omits_an_integer_counter`, `test_converted_sync_of_an_earlier_release_can_be_repeated`.
