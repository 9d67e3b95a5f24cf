# Leads that are neither shown nor refuted

Independent testers (models) and developers left these.

| Part | Lead | Evidence |
|---|---|---|
| Core | An unretrieved `ConnectionResetError` in a node's log | Seen once; [12,000 connections](last-leads-operations.md) did not reproduce it |
| Core | A slow Raft snapshot or a one-way partition at an upgraded member's start may pass for a conflicting log | Not tried; freezes of 20 s did not |
| Core | With 4,096 federations, an idle node used 78% of a core | One run, not profiled |
| Agent | A weekly store of eight products, trained alone while one is missing for months, forecasts all about 20% too high | Measured, not traced |

## Tests that failed on an overloaded machine

Each failed once on overloaded cores, passed afterwards, and was not traced; see [the runs under CPU load](last-leads-operations.md#tests-under-cpu-load). The two compatibility tests may have shared their fixed ports with another checkout's run.

- `test_node_that_assigns_other_upload_ids_stops_and_is_rebuilt`, whose 30 s include a node's start
- `test_models_are_complete_while_all_holders_of_a_slice_are_down_and_after_their_return`, on nine nodes
- The move under load with a kill, with `BacklogError`
- `test_released_history_opens_whole`, with 504, and one in `test_upgrade_order.py`
- Probably one in `test_grid.py`, whose report was lost

`tests/compatibility` has not run on etcd 3.6, which pytest uses only with `FEDKIN_ETCD`.
