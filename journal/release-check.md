# The independent check of release 0.5.0

The check was done by a model that wrote none of the server or the client. It had 45 minutes, so the long suite did not run whole. No run was repeated, and no limit or seed was changed.

## Method

All runs had 10 Xeon cores of a machine with 32, whose other cores were overloaded by other tests. *Busy* is the mean use of the 10 cores, and *load* the machine's mean load average.
Runs are in `int8` with TLS and the seeds of `faults/suite.py`, except that `resize` supports only `float32`, and the scenarios of `experiments/promise_check` choose their own encodings. A *short* run has the suite's workload and seed, and ends after fewer faults.
A late sync took over 3 s, not counting losses of the quorum.

My mistake: the first runs had their loop disks on the disk that the other tests shared, unlike those of 0.4.0, which were in memory. That confounds their timing. Later runs are in memory.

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
| `differences`, short | `7dbbba6b` | 3 | 30 | 4,446 | 0 | 0 | 69%; 90 |


## The failures

**`upgrade`, 69 errors from healthy nodes.** They are timeouts of read barriers and commits, and `overloaded`: 57 within 4 s while no fault was active, and 12 half a minute later, during a node's upgrade.
The median upload took 15 ms before, 0.2 to 1.3 s for about 100 s around it, and 12 ms afterward. That interval spans upgrades and two wipes. The twelve other wipes showed nothing like it. An earlier interval of 30 s without a wipe was nearly as slow.
No node logged an election at the first burst. The interval's start and end match, to within 10 s, changes to the directory of another test on the same disk. I did not yet sample the disk's pressure, so the cause is likely but not shown.

**`resized`, one `outcome_unknown` from a healthy node.** The server beside etcd's leader was paused, and a peer requested an election. In the same two seconds the I/O wait of the 10 cores rose from 8% to 43%,
at a load of 138. The commit took 2.8 s, against a timeout of 2.5 s. The retry succeeded.

## What the suite does not check

| Promise | Gap |
|---|---|
| Differences | The proxy declined every one. `--uses-differences` now sends them from raw clients, with new, old and no bases, and from the library. The recorder decodes them and checks the plain bodies. A node may decline only because it is busy or lacks the base. The recorder uses the product's codec, so an error that both directions share shows only through the digests and the blend |
| Several federations | `--other-federations` skips restores, and the further federations get no timing checks |
| Rollback | Its runs have no restore. `tests/replacement/test_repetition.py` covers that without faults |
| Resize | Only `float32`, library clients, one federation, and no power loss or timing check |
| Upgrade | The next release is simulated. `tests/compatibility` opens the data of earlier releases, without load |
| 8 | Headers, query parameters and metadata are checked, but not the routes of token renewal |

## Reading

I read the round's path (`round.py`, `round_queue.py`, `round_record.py`), the differences' codec and routes, token renewal in the client and the server, the finalization of an upgrade, and the repetition of rollbacks after a restore.
I did not read the code of resize, extension or the archive.

One finding: `is_point_before` decided whether a restore repeats a rollback by comparing the wall clocks of two nodes, the coordinator of the target round and the exporter of the backup.
With the first ahead by more than the time between that round and the backup, the rollback is not repeated, and no error says so.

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
