# The dashboard showed active clients as silent, and four other wrong figures

**Found by** an independent tester (a model) of the dashboard. The last row was found during the fix.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a rollback, an active client was "never synced", or silent since the point. `client list` too | Both showed the restored upload's time | `find_last_uploads` looks up `replaced_upload_id`, which stays retained | `test_client_stays_online_after_a_rollback_to_before_its_first_sync` |
| A version that an erasure had rebuilt was "issued again" | Each later version without an upload has the copy's `replacement` | It is "derived from" the copy, which is also true after a restore | `test_version_that_an_erasure_rebuilds_after_a_rollback_is_not_called_issued_again` |
| The first neighbors were a turnover of 0% | The distance to an empty set was defined as 0, which also stood for a missing predecessor | It is 100% if exactly one set is empty | `test_first_neighbors_are_not_shown_as_no_turnover` |
| Three saturated nodes on one machine showed 20% | Each divided its own CPU time by all cores | The figure is the busy fraction of the node's cores, whoever uses them | `test_cores_that_another_process_uses_are_not_shown_as_spare` |
| `client show` gave a `--like` client its source's self weight | Two callers had each put a zero weight before a copy's lineage, and the third had not | `compute_signals` takes the client's id | `test_copied_model_has_no_self_weight_in_any_view` |

**Wrong guesses.** The first seemed to need a new stored time, and so a level. For the fourth, an expected failure
demanded that the nodes' core counts add up to the machine's. That would still have called the load generator's cores spare.

**Cost.** Listing clients that have not uploaded since a rollback reads their receipts. The turnover's metric and
evaluation figure rise for clients that enter or leave isolation.
