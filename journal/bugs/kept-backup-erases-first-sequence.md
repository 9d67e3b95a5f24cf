# A kept backup's erasure uses up the first sequence of a client without uploads

**Found by** a reviewer (a model), who noticed two versions of one rule.

**Symptom.** A client was enrolled with `--like`, and erased before its first upload. After `restore --previous` and its readmission, its upload with sequence 1 got status 410.

**Cause.** The kept backup had its own copy of the rule that clears a client's row. It set `erased_sequence` to at least 1, where the ledger sets `erasure_base_version`.

**Fix.** Both call `clear_client_data`.

**Test.** `test_erased_client_without_an_upload_keeps_its_first_sequence` in `tests/archive/test_kept_backups.py`.
