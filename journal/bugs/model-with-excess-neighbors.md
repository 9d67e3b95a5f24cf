# A model with over 256 neighbors stopped an upgrade

**Found by** the project's own review of the upgrade from 0.4.0, and listed as a known issue.

**Symptom.** Release 0.4.0 had imported such a model from a malformed backup. A node that had it in its checkpoint refused the upgrade. One that replayed the import rejected the record, and diverged.

**Cause.** A client's row has room for 256 neighbors, and the conversion and the replay treated the excess differently.

**Fix.** Both use one function, as for invalid digests. It drops the current model and raises the version, as an import does for a lost upload, so the next read builds a model from the latest upload.

**Rejected.** Truncating the lineage: the version would name inputs that do not reproduce it.

**Limits.** A node that replays the import omits that old lineage, and answers `expired` for it.

**Tests.** `test_stored_model_with_too_many_neighbors_is_rebuilt_above_its_version` and `test_invalid_digest_in_a_released_log_entry_is_applied_as_by_its_release`.
