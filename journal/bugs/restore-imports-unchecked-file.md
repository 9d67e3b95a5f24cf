# `restore` acted before it knew that the file would be imported

**Found by** an independent tester (a model) who read the operator's tools.

**Symptom.** A file that a backup job replaced during `restore` was imported unchecked, under the old file's id. On nodes of 0.3.0, `--replace` deleted the federation before they refused a later release's backup.

**Cause.** The file is opened twice, and the check on the workstation knows only its own release.

**Fix.** The second read must find the same `source_id`. `--replace` refuses a backup of this release for nodes of an earlier one.

**Test.** `test_restore_refuses_a_file_that_is_replaced_after_its_check`, `test_restore_replaces_nothing_in_a_cluster_of_an_earlier_release`.
