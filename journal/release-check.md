# The independent check of release 0.5.0

The check was done by a model that wrote none of the server or the client. It had 45 minutes, so the long suite did not run whole: `nodes-9` and `resize` without faults did not run, nor did a fault run in `float32`.
No limit or seed was changed. The runs of the final commit were chosen before any of them had started.

## Method

All runs had 10 Xeon cores of a machine with 32, whose other cores were overloaded by other tests. *Busy* is the mean use of the 10 cores, and *load* the machine's mean load average.
Runs are in `int8` with TLS and the seeds of `faults/suite.py`, except that `resize` supports only `float32`, and the scenarios of `experiments/promise_check` choose their own encodings. A *short* run has the suite's workload and seed, and ends after fewer faults.
A late sync took over 3 s, not counting losses of the quorum.

My mistake: the first runs had their loop disks on the disk that the other tests shared, unlike those of 0.4.0, which were in memory. That confounds their timing. Runs from `extension` on are in memory.

## Every run

| Run | Commit | Nodes | Faults | Syncs | Violations | Late syncs | Busy; load |
|---|---|---|---|---|---|---|---|
| `move` | `dd2934df` | 5 | Its scenario | 3,995 | 0 in 672,055 cases | Not counted | Not sampled |
| `restore` | `dd2934df` | 5 | Its scenario | 3,709 | 0 in 685,464 cases | Not counted | Not sampled |
| `site-loss`, restored from the archive | `dd2934df` | 5 | Its scenario | 6,806 | 0 in 1,279,094 cases | Not counted | Not sampled |
| `noisy` | `dd2934df` | 3 | 20 | 2,623 | 0 | 0 | Not sampled |
| `access` | `dd2934df` | 3 | 30 | 3,141 | 0 | 0 | Not sampled |
| `upgrade` | `dd2934df` | 5 | 82 | 31,724 | **69** | 59 | Not sampled; about 70 |
| `resize-faults` | `dd2934df` | 1 to 15 | 24 | 4,404 | 0 | 13 | 77%; 90 |
| `resized` | `dd2934df` | 3 | 73 | 8,662 | **1** | 35 | 75%; 97 |
| `shared` | `7dbbba6b` | 5 | 82 | 22,775 | **18**, and one false | 11 | 74%; 88 |
| `rollback` | `7dbbba6b` | 5 | 83 | 25,774 | **3** | 24 | 69%; 52 |
| `differences`, short | `7dbbba6b` | 3 | 30 | 4,446 | 0 | 0 | 69%; 90 |
| `extension`, short | `7dbbba6b` | 5 | 15 | 4,570 | 0 | 0 | 71%; 47 |
| `large`, short | `7dbbba6b` | 3 | 12 | 68 | 0 | 0 | 65%; 21 |
| `slice`, short | `7dbbba6b` | 9 | 16 | 3,701 | 0 | 7 | 80%; 27 |
| `fedamp`, short | `7dbbba6b` | 7 | 20 | 6,059 | 0 | 29 | 81%; 33 |
| `nodes-3`, short | `7dbbba6b` | 3 | 47 | 33,899 | 0 | 0 | 72%; 33 |
| `nodes-5`, short | `7dbbba6b` | 5 | 38 | 15,236 | 0 | 0 | 76%; 31 |
| Three federations with `--only fill_disk_reserve`, on the shared disk | With the fix below | 3 | 5 | 612 | 0 | 0 | 95%; 33 |

On the final commit, `701a3226`, with the disks in memory:

| Run | Nodes | Faults | Syncs | Violations | Late syncs | Busy; load |
|---|---|---|---|---|---|---|
| `shared`, short | 5 | 40 | 7,436 | 0 | 0 | 72%; 79 |
| `upgrade`, one round | 5 | 17 | 7,420 | 0 | 0 | 79%; 80 |
| `differences`, short | 3 | 47 | 8,215 | 0 | 0 | 52%; 68 |
| `resize-faults` with 1, 3, 5 and 3 nodes | 1 to 5 | 12 | 1,495 | 0 | 0 | 56%; 80 |
| `rollback`, short | 5 | 12 | 2,568 | 0 | 0 | 67%; 87 |
| `site-loss` | 5 | Its scenario | 6,981 | 0 in 1,234,419 cases | Not counted | 51%; 67 |

`differences` had 7,122 accepted requests as differences, 2,158 of them from the library, and 7,463 such responses.
The second federation of `rollback` had 7,251 further syncs, of which 244 were refused as replaced. In the whole run it had 68,026 and 699.
A first start of `site-loss` ended before it had a cluster, because my copy of the source lacked `tests/`.


## The failures

**`upgrade`, 69 errors from healthy nodes.** They are timeouts of read barriers and commits, and `overloaded`: 57 within 4 s while no fault was active, and 12 half a minute later, during a node's upgrade.
The median upload took 15 ms before, 0.2 to 1.3 s for about 100 s around it, and 12 ms afterward. That interval spans upgrades and two wipes. The twelve other wipes showed nothing like it. An earlier interval of 30 s without a wipe was nearly as slow.
No node logged an election at the first burst. A benchmark wrote 150 to 200 MB/s to the same disk at about that time. I did not yet sample the disk's pressure, so that cause is likely but not shown.

**`resized`, `shared` and `rollback`, 18 errors from healthy nodes.** All lie in the same three seconds, in three independent clusters, while the I/O wait of the 10 cores rose from 8% to 43% at a load of 138.
So the shared disk stalled. Commits and read barriers exceeded their timeout of 2.5 s. I first suspected the election that `resized` had at that moment.

**`shared`, a call that raised early: the test was wrong.** It lay inside a power loss of three of five nodes, but the further federations were checked without the cluster's faults.
They now get those faults, and the timing checks with them. A second reader judged that at least as strict.

**`shared`, 4 refusals by healthy nodes: a bug.** Only that stricter check showed it, in the saved history. After full disks had space again, ready nodes refused a federation above its share for up to a second,
until the periodic refresh. A refusal now checks the space again (`tests/server/test_storage_usage.py`).

**Late syncs.** Those of `fedamp` came while reads failed on all nodes, and those of `slice` while all holders were isolated and the cores saturated.
I did not find the causes of those in `resize-faults` (after `terminate`, up to 5.7 s), `resized` and `rollback`, which all had the shared disk.

## What the suite does not check

| Promise | Gap |
|---|---|
| Differences | The proxy declined every one. `--uses-differences` now sends them from raw clients, with new, old and no bases, and from the library. The recorder decodes them and checks the plain bodies. A node may decline only because it is busy or lacks the base. The recorder uses the product's codec, so an error that both directions share shows only through the digests and the blend |
| Several federations | `--other-federations` skips restores |
| Rollback | No run restores a backup from before a rollback. `tests/replacement/test_repetition.py` covers that without faults. `_check_rollbacks` is quadratic, and takes about 7 minutes after a whole run |
| Resize | Only `float32`, library clients, one federation, and no power loss or timing check |
| Upgrade | The next release is simulated. `tests/compatibility` opens the data of earlier releases, without load |
| 8 | Headers, query parameters and metadata are checked, but not the routes of token renewal |

## Reading

I read the round's path (`round.py`, `round_queue.py`, `round_record.py`), the differences' codec and routes, token renewal in the client and the server, the finalization of an upgrade, and the repetition of rollbacks after a restore.
I did not read the code of resize, extension or the archive.

One finding: `is_point_before` decided whether a restore repeats a rollback by comparing the wall clocks of two nodes, the coordinator of the target round and the exporter of the backup.
With the first ahead by more than the time between that round and the backup, the rollback was not repeated, and no error said so.
Within the backup's own history the round alone now decides. For a backup from before a move or a restore, the clocks must still agree.

## Second readings

| Case | Verdict |
|---|---|
| Without an archive, a rollback of all disks revives a revoked named token | Undecidable: every node's input equals that of a restart before the revocation |
| Without an archive, an isolated quorum from before a growth acknowledges uploads | Undecidable for a client that has received no later version, for the same reason |
| `ResizeRunner._wait_for_all_nodes` rereads the members | As strict: a member that has exited never becomes ready, and the logs are searched for failures of removed nodes |

## Earlier figures

The manual had these until this release.

### Release 0.4.0

`python -m faults suite --stage faults`, at `503fe67` in `int8` and `c2d0c2c` in `float32`: 2,048 parameters, TLS, disks in memory, 32 Xeon cores shared with other tests.

| Nodes | Faults | Syncs | Violations | Late syncs | Longest refusal |
|---|---|---|---|---|---|
| 3, int8 | 172 | 95,818 | 3 late refusals | 36 | 5.5 s |
| 5, int8 | 142 | 65,613 | 1 sync of over 15 s | 20 | 4.8 s |
| 9, int8 | 112 | 40,813 | 1 late refusal | 41 | 5.03 s |
| 3, float32 | 130 | 96,811 | 452 late refusals; 12 refusals by a healthy node | 92 | 6.9 s |
| 5, float32 | 115 | 66,204 | 0 | 3 | 3.9 s |
| 9, float32 | 99 | 40,361 | 0 | 5 | 3.6 s |

No run lost an upload or served a wrong model. [Four failed](bugs/late-answers-in-the-release-suite.md) on timing or availability. A late sync took over 3 s, not counting losses of the quorum.

### Release 0.3.0, on separate machines

Measured with release 0.3.0. `experiments/promise_check` checks all ten promises with its own recorders, in both encodings with TLS, on virtual machines with 3 or 4 cores and about 150 uploads a
second. Each run ends by wiping f nodes and reading everything back. [The journal](promise-check.md#the-grid-030) has the commits and commands.

| Run | Uploads read back: 5 nodes; 15 | Violations |
|---|---|---|
| Pauses, partitions, power losses and wipes | 15,466; void, since too many were wiped | On 15 nodes, models waited up to 114 s. After a fix, 23 s |
| Upgrade from 0.2.0, then a move to the other size | 5,686; 5,293 | None |
| A partition, then a restore | 6,262; 5,462 | `restore-report` omitted two uploads. Fixed |
| A move, pauses, power losses and wipes | 6,872; 7,265 | None |
