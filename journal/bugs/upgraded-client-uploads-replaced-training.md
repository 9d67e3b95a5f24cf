# An upgraded client uploads the training that it was refused

**Found by** two independent testers (models), of the models' lifecycle and of upgrades.

**Symptom.** A client of 0.4.0 is refused after a rollback. Its library is upgraded, and the same parameters are applied.

**Cause.** The migration of the state took the version floor for the base version. The refused process had raised that floor from a status, without a model.

**Fix.** A floor without `version_digest` is from a status, and migrates to the base version 0, also in a pending upload. Sending no base version instead would leave the decision to the record of reads, which the library's own reads change.

**Cost.** A client that was ever rolled back, and whose last process lost a response before the upgrade, is refused once.

**Test.** `test_floor_from_a_status_is_no_base_version_after_an_upgrade`.
