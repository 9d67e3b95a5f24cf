# A list of clients is readmitted on rolled-back disks

**Found by** an independent tester (a model) who ran an operator's procedures, by reading. An earlier fix had closed the case of one admin file.

**Symptom.** Without an archive, a colleague's admin file revoked a client, and the disks were rolled back. `client rotate --list` with the main admin file readmitted it, which
outranked the saved revocation, and `cluster status` reported nothing.

**Cause.** `resume` reads the states of all admin files in the directory, but the check for a rollback read only its own.

**Fix.** It compares with each state that those files have saved in this cluster.

**Test.** `test_rotation_of_a_list_on_rolled_back_disks_readmits_no_client` in `tests/transfer/test_without_archive.py`.

**Cost.** One more file to read for each admin file.
