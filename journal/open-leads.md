# Leads that are neither shown nor refuted

Independent testers (models) and developers left these while they tested the commits from `434db60` to `af461f8`.

| Part | Lead | Evidence |
|---|---|---|
| Core | An unretrieved `ConnectionResetError` in a node's log | Seen once; [12,000 connections](last-leads-operations.md) did not reproduce it |
| Core | After a restore over existing files, a leftover `purged-count.2` may report a repeated erasure as purged too early | Read |
| Core | A slow Raft snapshot or a one-way partition at an upgraded member's start may pass for a conflicting log | Not tried; freezes of 20 s did not |
| Admin | A node whose clock is days behind may refuse a change log's registration when another log has just expired | Read |
| Admin | In 8 of 182 random command sequences, credentials ended wrong, also with `1bf1886` | The harness failed over without `--replaces`; no control was run |
| Admin | `resume` refused ambiguous entries of 0.2.0 in one random sequence | Seen once |
| Client | A model with `spectral_norm` and local buffers predicted differently at the upgrade from 0.3.0 | Seen once |
| Agent | One to two weeks after a product's long break, orders are 52 to 90% of the demand, below those of 0.3.0 | Measured, not traced |
| Agent | A daily `Returns` figure that equals the row count is a needless question | Through the library only |

## Tests that failed on an overloaded machine

Each failed once on overloaded cores, passed afterwards, and was not traced; see [the runs under CPU load](last-leads-operations.md#tests-under-cpu-load). The two compatibility tests may have shared their fixed ports with another checkout's run.

- `test_node_that_assigns_other_upload_ids_stops_and_is_rebuilt`, whose 30 s include a node's start
- `test_models_are_complete_while_all_holders_of_a_slice_are_down_and_after_their_return`, on nine nodes
- The move under load with a kill, with `BacklogError`
- `test_released_history_opens_whole`, with 504, and one in `test_upgrade_order.py`
- Probably one in `test_grid.py`, whose report was lost

`tests/compatibility` has not run on etcd 3.6, which pytest uses only with `FEDKIN_ETCD`.
