# `TorchAdapter` started with a module that was not the trained one

**Found by** the project's own review, and reproduced by an independent tester (a model) who tested the clients.

**Symptom.** A missing file or another head width gave a random head. Another frozen layer was accepted, and a checkpoint from `named_parameters()` replaced.

**Cause.** The first two were warnings, and nothing recorded frozen layers.

**Fix.** The first three raise `ConfigurationError`, unless `keep_unsaved_tensors=True`.

The fourth raises too, unless `keep_module` decides: see [Restoring a module](../adapter-restarts.md).

**Test.** `test_changed_or_missing_head_and_a_damaged_file_are_refused`, `test_other_frozen_layer_is_refused`,
`test_checkpoint_from_named_parameters_is_refused_until_keep_module_decides`.
