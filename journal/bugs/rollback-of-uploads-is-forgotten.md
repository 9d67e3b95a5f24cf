# The status forgets a rollback that has undone only uploads

**Found by** an independent tester (a model) who tested an operator's first month with default settings, by reading.

**Symptom.** Without an archive, all disks were rolled back past some uploads. A little later `cluster status` exited with 0, and overwrote the saved state.

**Cause.** The only evidence was a lower round id, and rounds advance in an idle cluster too.

**Fix.** The saved state also has the sum of the clients' highest sequences, which only an upload to that federation raises.

**Test.** `test_rollback_of_only_uploads_is_reported_after_the_rounds_have_caught_up` in `tests/transfer/test_without_archive.py`.

**Limit.** Enough new uploads hide it again. The clients that have lost a version are refused meanwhile.
