# A history test failed once, and not again in 80 runs

**Found by** a test run before release 0.3.0. Neither the test's name nor its output was kept, so the cause below is a candidate, not a proof.

**Tried.** On 0.3.0 and on the current code, `test_any_history_of_two_administrators_is_restored_from_any_backup` passed 80 random examples each.
On 0.3.0, `test_answers_are_right_across_snapshots_pages_and_restarts` ran random examples for 150 s without a failure. So rare inputs are an unlikely cause.

**Cause.** The first test's set-up, `create_history`, synced with `timeout_s=2`, a value meant for calls that a test expects to fail. One pause of the
node for 3 s, as on a loaded machine, makes it fail on 0.3.0 with `UploadRefusedError`. Repeated runs on an idle machine cannot show that.

**Fix.** The set-up syncs with 60 s, and lowers the timeout afterwards. The test then passes with the same pause. Other tests of backups and moves still
sync with 2 s after their set-up.
