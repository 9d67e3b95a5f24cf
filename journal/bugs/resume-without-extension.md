# `resume` serves although it knows of missing extensions

**Found by** an independent tester (a model) who tested an operator's first month with default settings.

**Symptom.** Updated stores got the final error 400, and version 0 of a later client had a second digest.

**Cause.** The count of extensions was only reported, and `resume` then overwrote it.

**Fix.** `resume` is refused until they are repeated, or with `--accept-missing`.

**Test.** `test_restore_without_the_federation_names_the_lost_extensions` in `tests/extension/test_restores.py`.
