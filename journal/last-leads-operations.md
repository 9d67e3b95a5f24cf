# Verdicts on the leads about operations

| Lead | Verdict | Evidence |
|---|---|---|
| Two concurrent backups to one file | [Shown and fixed](bugs/overlapping-backup-fails-the-first.md) | |
| Warnings at a shutdown are no JSON | [Shown and fixed](bugs/python-warnings-are-no-json.md) | With a planted warning |
| Hanging reads on a slice's holders | Shown. [Unanswered requests](bugs/hanging-reads-exhaust-the-executor.md) are fixed; [the delay](bugs/hanging-holders-delay-every-sync.md) is open | With an injected hang |
| `audit model` fails on an erased or expired input | Refuted: it needs retained inputs, as documented | On three nodes, all 6 audits of current versions passed after an erasure or an expiry. Two of old versions exited with 1 and named the missing upload |
| The upgrade's 64 MiB also count against `max_fragment_bytes` | True, but a margin is needed there | Without it, the three-node fixture of 0.1.0 passed the check and had not converted after 30 s; two of 0.2.0 converted. The refusal changes nothing and names a sufficient size |
| A rotation got 503 after 1.2 s in the restore scenario | Refuted, by reading | The recorder rotates without preconditions, beside enrollments. The [API](../docs/api.md) documents that 503, and `test_paused_node_applies_no_request_of_an_open_connection_to_a_later_state` requires it. The scenario's check is unchanged, so it can fail again on a starved machine |
| An unretrieved `ConnectionResetError` | Not reproduced | None in 12,000 connections of the Raft and gRPC clients to a stub that resets or closes them, with and without TLS and cancellation. It stays a lead |

## Tests under CPU load

No test was changed. The earlier failures stay untraced.

| Test | 8 busy loops on 4 cores | 12 to 16 on 2 cores |
|---|---|---|
| `test_node_that_assigns_other_upload_ids_stops_and_is_rebuilt` | Passed | Passed |
| `test_models_are_complete_while_all_holders_of_a_slice_are_down_and_after_their_return` | Passed on 7 and 9 nodes | Passed on 9 |
| The move under load with a kill | Passed | Passed |
| `test_upgrade_order.py` | 3 passed | Not run |
| The other tests of `test_grid.py` | Not run | 11 passed |
| `test_released_history_opens_whole` on 9 nodes | Not run | The first of 3 cases passed; the run's limit of 240 s ended the second |
