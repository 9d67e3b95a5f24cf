# A deleted federation's backup stayed if another took its name

**Found by** an independent tester (a model), whose part was a review of the causes.

**Symptom.** After `federation delete` and the restore of an unrelated file of that name, the deleted uploads stayed in the archive for good.

**Cause.** The deletion of backups went by the name. And `--replace` ends a chain as suspended, even for an unrelated file.

**Fix.** It compares the origin. `--replace` refuses to replace an archived federation by one of another origin.

**Test.** `test_backup_of_a_deleted_federation_goes_although_an_unrelated_one_has_its_name` in `tests/archive/test_independent_federations.py`.
