# `resume` serves although it knows of missing extensions

**Found by** an independent tester (a model) who tested an operator's first month with default settings.

**Symptom.** Updated stores got the final error 400, and version 0 of a later client had a second digest.

**Cause.** The count of extensions was only reported, and `resume` then overwrote it.

**Fix.** `resume` is refused until they are repeated, or with `--accept-missing`.

**Test.** `test_restore_without_the_federation_names_the_lost_extensions` in `tests/extension/test_restores.py`.

**Bugs in the repetition,** found by an independent tester (a model) who ran an operator's procedures. The tests are in `tests/transfer/test_suspended_copies.py`.

| Bug | Fix | Test |
|---|---|---|
| `extend` accepted the right tensors with other initial values, after which `resume` was refused for good | The command compares the digest too. Plain HTTP still does not. The first version had no `--accept-missing`, which an existing test showed to be needed if the file is lost | `test_missing_extension_is_repeated_only_with_its_values` |
| `extend` failed once if it had to add a client with a partition, which raises the generation that it had read | It reads the generation afterwards | The same |
| `rotate`, `revoke` and `erase` did not know a client that was enrolled after the backup | They repeat its enrollment first, as a change of partition does | `test_client_that_the_backup_lacks_can_be_changed_before_the_resumption` |
| After `extend --accept-missing`, the next missing extension was refused, since the first still counted as missing. Another independent tester (a model) found this regression | The command skips those whose tensors the copy has. The later digests differ too, so each needs the option | `test_extension_can_be_repeated_after_one_whose_values_are_lost` |
