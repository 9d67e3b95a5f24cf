# Tests of the bugs of 0.3.0 and 0.4.0

Three fixed bugs of 0.3.0 had returned in 0.5.0, and no test noticed. So each of the 57 reproductions of 0.3.0 that lost data or concerned
security was matched with the tests by its trigger. Most matches are by name, and about twenty tests were read.

Five scenarios had only a unit test of the fix's mechanism, which a redesign would delete together with that mechanism. They now have tests on real nodes:

| Scenario | Test | On 7941230 (0.3.0) |
|---|---|---|
| The segments of a running node are deleted | `test_uploads_after_the_deletion_of_a_running_nodes_segments_are_durable` | Acknowledged uploads are unrecoverable |
| A damaged record of an erased client | `test_purge_removes_a_damaged_record_of_the_unsealed_segment` | The bytes stay |
| A resumed node sends an erased upload | `test_resumed_node_writes_no_erased_upload_to_the_nodes_that_have_purged` | The bytes return |
| A resumed node plans with an erased upload | `test_resumed_node_blends_no_upload_of_a_client_that_was_erased_hundreds_of_uploads_later` | It is in the lineage |
| A segment cannot be deleted | `test_purge_fails_until_the_segment_with_the_erased_upload_can_be_deleted` | Not shown: the test reads `purge_state`, which that release lacks |

The first version of the fourth test passed on 0.3.0. It had one trial, and its requests were admitted before the pause. With requests
that arrive during the pause, and six trials, it fails there. A test that was never run against its bug proves little.

The scenarios with change logs of 0.2.0 are tested on the logs' comparison (`tests/transfer/test_legacy_logs.py`), since the tests do not run that release.

## Tests of 0.4.0 without a successor

Two scenarios lost their tests with the change log. `tests/transfer/test_overlapping_moves.py` has them again, for a cluster without an archive:
a whole move between any two requests of a command, and a move after a backup from a host with a fast clock. Both pass without a fix.
The first fails if a saved state overwrites the one that a concurrent command has written.
