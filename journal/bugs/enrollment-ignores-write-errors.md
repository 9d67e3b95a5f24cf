# An enrollment ignored a failed write of its credentials files

**Found by** a developer, who traced a failure of CI. `test_power_loss_destroys_only_unsynced_uploads` found all 159 uploads of a node that deliberately never syncs them.

**Cause.** `client enroll` called `os.sync()`, the project's only such call. It flushes every file system of the machine, so an enrollment in another test, just before the power cut,
saves the unsynced uploads. That explanation is inferred, and was not reproduced. The call also reports no error: a token became valid although its only copy had not reached the disk.

**Fix.** Each file is synced with `fsync`, which also removes the separate path for Windows. The test of the power loss is unchanged.

**Cost.** Saving 12,000 files took 9.7 s instead of 1.0 s, in one run each on a shared disk.

**Test.** `tests/http/test_admin_commands.py`: `test_enrollment_with_a_failed_write_back_enrolls_nobody`.
