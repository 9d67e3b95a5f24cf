# Leads from the tests of the fixes of 0.5.1

Independent testers (models) reported these suspicions without a script, so
none is a known issue yet. *Seen* means that a tester observed it, usually
once. *Read* means that it follows from reading the code and was not run.
Later repairs may have removed some of the leads, and none was checked again.
Paths are under `src/fedkin/`.

## Cluster and upgrade

| Lead | Evidence |
|---|---|
| With a stale NFS mount of the archive, systemd can fail before the node runs (`ReadWritePaths`) | Read |
| A restore over existing files keeps a later `members.1`, after which the node waits and serves nothing | Read |
| On NFS, the lock of a data directory is local to one machine | Read |
| The scrub does not check the schema's text in `ledger.sqlite` | Seen |
| A concurrent rollback or change of partitions makes a change of settings fail with 409, since they share `settings_generation` | Read |
| A `--like` copy that a node of 0.5.0 has dated before the client's erasure is erased by `finalize` | Read |
| A `resume` gives a client that has changed its partition a new version with the earlier inputs (`raise_counters`) | Read |
| A kernel that loads late can abort a node that lacks memory | Seen, under a lowered memory limit |
| Without free descriptors, a removed node exits with 1 instead of erasing its data, and the status shows a failing purge for over a minute afterwards | Seen, under a lowered limit |

## Backup and restore

| Lead | Evidence |
|---|---|
| A foreign file in a deleted backup's directory keeps its `KEPT` line | Read |
| Over plain HTTP, a suspension does not wait for the backup, a rotation in a former owner is applied, and a repeated extension's values are not compared | Read |
| `resume` does not tell two copies of the same disks apart, so it misses the other's later uploads | Read |
| A move's source that is deleted in the seconds after an outage of the archive deletes its backup before the destination has one | Read |
| A rehearsal in a move's source ends the real redirect | Read |
| Over plain HTTP, or while the successor is down, a restated setting in a former owner outranks the successor's later change | Read |
| After `extend --accept-missing`, a client that the backup lacks cannot be rotated, revoked or erased until `resume` | Read |
| `suspend` has no time limit if a backup stays incomplete without any error | Read |
| A rollback with `--allow-expired` to an earlier expired point can keep the model of an earlier exact rollback, and report that all clients are rolled back | Read |
| In `int8`, `extend --accept-missing` leaves that shape's clients refused until they empty their state directories | Seen |
| `federation delete` in a former owner does not say that the real federation still serves | Seen |
| `restore` of a 0.4.0 backup from before a `suspend` and `resume` calls the cluster's own erasures another cluster's | Seen |
| An erasure reaches neither an unfinished move's import nor an unresumed or fenced copy, and no message says so | Read |
| If both sides were restored, a rollback of one branch can be repeated on the other's unrelated round (`find_replaced_round`) | Read |
| A manifest whose write timed out, and that arrives after `_delete_abandoned_objects`, is the latest until the next step and lacks its segments | Read |
| If the clock of the backup's writer is ahead, `suspend` can stop waiting early | Read |
| A start from copied disks between `configure` and `resume` forgets which settings were set (`_set_phase`) | Read |
| A paused former owner's late manifest with the same number could displace the one that an erasure has rewritten (`erase_clients`) | Read |
| After the last node's upgrade, an idle federation shows the age of its last manifest as lag until its first rewrite | Read |
| A model that a pending request built during a suspension, after the backup was read, answers 410 instead of 404 after the restore | Seen |
| S3 servers without ListObjects v2 or without `Last-Modified`, and `AWS_ENDPOINT_URL_S3`, are untested | Read |

## Client library

| Lead | Evidence |
|---|---|
| An older copy of a state directory reuses sequences after a restore. It could jump to `sequence_floor`, and state its own sequence for the report | Read |
| After an erasure, an adapter raises `UnavailableError` without a quorum until its next sync | Read |
| On a link that is known to be slow, nothing is probed before 1.5 times the body's transit time, so a frozen node can cost over ten times `timeout_s`. If the probe of the quorum times out, the model is downloaded twice | Read |
| A client that was alone may lose its own embedding rows when it first gets neighbors | Read |
| With the module as an argument, the conversions could omit all counters and keep `num_batches_tracked` loadable | Read |
| A repeated `fit` could see a buffer that was set to its present value by its `_version`, and `local-tensors.pt` could have a copy beside the credentials | Read |
| After a rollback, `keep_module=True` replaces training that no `state_dict()` has read without saving it, and `keep_module=False` advises `True` for a checkpoint that is replaced either way | Seen |
| A first upload that is pending at the erasure of its copied model's source stops the agent's reads of that model | Read |
| The catalog could tell a dated title from a product that has never sold | Seen |

## Weights

| Lead | Evidence |
|---|---|
| In the first sync after a rollback of all clients, unlike groups get a median weight of 0.12, and none three syncs later | Seen |
| One noisy scalar, such as a temperature, keeps three distinct groups averaged, at 4.6 times the error alone | Seen |

## Store agent

| Lead | Evidence |
|---|---|
| For stationary lumpy demand, `units_95` covers 92%, against 93 to 94% in 0.5.0, [at a lower pinball loss](bugs/quantiles-repeat-past-bias.md) | Seen |
| On a public bakery's sales, last week's sales beat the agent over 12 weeks (22.9 against 25.9). That gap is not explained | Seen |
| In weekly sales, the running week's unflagged special prices all later weeks. After one store-wide promotion week in 100 days, the next is forecast 42% too high. 0.5.0 does both | Seen |
| A young store's cycle of four weeks is ordered lower than before its rise stopped counting as growth: 4,172 against 5,271, for a demand of 11,200 | Seen |
| In a file that is sorted by product, an unreadable date on a product's oldest row counts as the previous product's latest day, so the file is refused. 0.5.0 reads it | Seen |
| A product's own yearly peak of 2 or 12 days is hardly forecast from three earlier years. 0.5.0 does the same | Seen |
| A product with `promotion` in every row, at a constant price, gets 132 for 210. 0.5.0 does the same | Seen |
| After `--closed` for the last three Sundays, the next Sunday is 0, and nothing can state the reopening | Seen |
| In weekly sales, one week's unflagged price cut becomes the regular price (410 for 210), and a week that is closed on all six trading days still orders 25 | Seen |
| In Parquet, an unused `Duration` column makes the file unreadable, a decimal code keeps ".00", and days since 1970 are read as Excel dates | Seen |
| An append without a header, with descending dates and daily receipt numbers, gets a question whose answers all miss the true total | Seen |
| Credentials for a new federation of the same name in another cluster make every cycle exit with 1 (`open_state`) | Seen |

## Tests that notice less than before

| Test | What it would miss |
|---|---|
| `test_extra_passes_are_within_the_documented_bounds` | 8 passes for each call, which the search with new rows needs |
| `select_statements` in `faults/statements.py` | Some needless demands for a statement |
| The lost slices in `tests/faults/test_slow_recovery.py` | The livelock of 0.5.0, on which they pass |
