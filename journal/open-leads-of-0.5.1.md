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
| A node that ran 0.5.0 during an import lacks `source_endpoints` and `skipped_claim_index`, also after `finalize` | Read |
| The digest at the finalization covers neither `erasure_base_version` nor `erasure_floor_version` | Read |
| Read errors may cause late syncs also without the fault suite's tracer | Read |
| A named token's forbidden requests have no rate limit, and a flood with a leaked token keeps its holder from revoking it with that token | Read |
| A return to 0.5.0 rewrites the history's manifest without `last_earlier_keys` | Read |
| A rollback's `CopiedModelsRecord` was rejected for a profile of 0 bytes, probably after a concurrent erasure. The rollback finished | Seen |
| A `--like` copy or a rebuild that was planned before a rollback's fence can commit after it, with a discarded upload (`_accepts_inputs`) | Read |
| A rollback to a point at which a model had an upload that another client's earlier rollback has discarded brings that upload back | Read |
| `set_first_model` with the same source reports success, also if that source has a newer model | Read |

## Backup and restore

| Lead | Evidence |
|---|---|
| A foreign file in a deleted backup's directory keeps its `KEPT` line | Read |
| Over plain HTTP, a suspension does not wait for the backup, a rotation in a former owner is applied, and a repeated extension's values are not compared | Read |
| `resume` does not tell two copies of the same disks apart, so it misses the other's later uploads | Read |
| Over plain HTTP, or while the successor is down, a restated setting in a former owner outranks the successor's later change | Read |
| After `extend --accept-missing`, a client that the backup lacks cannot be rotated, revoked or erased until `resume` | Read |
| In `int8`, `extend --accept-missing` leaves that shape's clients refused until they empty their state directories | Seen |
| `federation delete` in a former owner does not say that the real federation still serves | Seen |
| `restore` of a 0.4.0 backup from before a `suspend` and `resume` calls the cluster's own erasures another cluster's | Seen |
| An erasure reaches neither an unfinished move's import nor an unresumed or fenced copy, and no message says so | Read |
| A start from copied disks between `configure` and `resume` forgets which settings were set (`_set_phase`) | Read |
| After the last node's upgrade, an idle federation shows the age of its last manifest as lag until its first rewrite | Read |
| A model that a pending request built during a suspension, after the backup was read, answers 410 instead of 404 after the restore | Seen |
| S3 servers without ListObjects v2 or without `Last-Modified`, and `AWS_ENDPOINT_URL_S3`, are untested | Read |
| If a rollback's branch has no upload before its point, the times still repeat it on another branch's unrelated round (`_find_target`) | Seen |
| A rollback leaves out a client that is enrolled and syncs while its fence is committed, or that keeps a model with an expired lineage and syncs during the plan | Read |
| Before `cluster finalize`, `suspend` can stop waiting early if the writer's clock is ahead. So can a move's wait for the source's backup | Read |
| The check of a former owner's unarchived uploads misses one below the client's highest sequence if the history is unreadable, or the copy never had a continuous backup | Read |
| A move's `wait_for_source_backup` trusts the status of a node that is cut off | Read |
| After `restore --replace`, exact models of a rollback were once reported as inexact. After `--allow-expired`, `source_version` is 0 | Seen |
| After a restore into a new cluster, `--to-round` with a round id of the lost history means another point | Read |
| `cluster init --replaces` lists a deleted federation as one to restore | Seen |
| A rollback of a client that was erased since the point gives the initial parameters with `is_exact` | Seen |
| With a chain of 0.5.0, `extend` accepts the second missing extension first, after which the first cannot be repeated. `extend-catalog` has no `--accept-missing` | Seen, read |
| A setting that is changed in a former owner outranks the successor's later change at a failback | Read |
| One federation's damaged chain beside a node's archive error hides the later federations' `TAKEN OVER` lines | Read |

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
| After a restore, a later rollback still makes the first `fit` of a client that has never connected discard `parameters`, with a warning | Read |
| A keyed `fit` that was interrupted in validation, and whose upload a restore has lost, is not trained again. 0.5.0 did that | Seen |
| With a lost state directory, `keep_module=True` uploads a checkpoint of a private model, as in 0.5.0 | Seen |
| A constant sparse buffer counts as changed, so a large layer is reset | Read |
| A layer with its own `train` is in training mode during the request of `sync()`, also for a thread that predicts | Read |

## Weights

| Lead | Evidence |
|---|---|
| In the first sync after a rollback of all clients, unlike groups get a median weight of 0.12, and none three syncs later | Seen |
| One noisy scalar, such as a temperature, keeps three distinct groups averaged, at 4.6 times the error alone | Seen |
| Alike, noisy clients with small models beside a precise group: 6 of 40 fleets are over 10% worse than with 0.5.0, and 19 better | Seen |
| Eight alike networks with 20 rows beside a precise group have an error of 0.67, against 0.62 with 0.5.0 | Seen |
| Distinct clients do worse than with 0.5.0 beside a group of which half syncs rarely, or after a precise group has gone offline | Seen |
| A node of 0.5.0 can carry an outdated `addition_count`, and one of its profiles without an upload skips the check of added statistics | Read |

## Store agent

| Lead | Evidence |
|---|---|
| For stationary lumpy demand, `units_95` covers 92%, against 93 to 94% in 0.5.0, [at a lower pinball loss](bugs/quantiles-repeat-past-bias.md) | Seen |
| On a public bakery's sales, last week's sales beat the agent over 12 weeks (22.9 against 25.9). That gap is not explained | Seen |
| After one store-wide promotion week in 100 days, the next is forecast 42% too high, as in 0.5.0 | Seen. Another input gave 13% |
| A young store's cycle of four weeks is ordered lower than before its rise stopped counting as growth: 4,172 against 5,271, for a demand of 11,200 | Seen |
| A day with two channels that is exported twice without a header can be summed silently, as in 0.5.0. So were 2 of 150 files with about one unit a row and a re-exported day | Seen |
| 2 of 300 sparse files with a wholly unreadable recent day are not refused | Seen |
| A Parquet `Duration` column named `promotion` flags every row | Seen |
| A closed weekday is forecast as open after one exceptional opening and three stated closures | Seen |
| Of exports with the same last day, `--overlap replace` keeps the upper one if the lower has a wider range and lower figures. 0.5.0 asked | Seen |
| After three weeks of sales on only two weekdays the order is 50 for 140, against 125 in 0.5.0 | Seen |

## Tests that notice less than before

| Test | What it would miss |
|---|---|
| `test_extra_passes_are_within_the_documented_bounds` | 8 passes for each call, which the search with new rows needs |
| `select_statements` in `faults/statements.py` | Some needless demands for a statement |
| The lost slices in `tests/faults/test_slow_recovery.py` | The livelock of 0.5.0, on which they pass |
