# The long fault suite on 0.5.1

## The first whole run

Every run of `faults/suite.py` with its own seed, workload and limits, in `float32`, on loop disks on one real disk. The machine had 32 cores of an AMD EPYC.

**No run lost an upload, applied one twice or served a wrong model. The time limits are not shown to hold,** because most runs had too few cores.

My mistake: I gave `--stage faults` and `--stage models` eight cores. A stage starts all its runs at once, which is 17 and 34 nodes with their load generators, and the cores were saturated throughout.
Other tests used the same disk, and shared the cores of the runs marked with an asterisk. A run of five nodes needs about six idle cores. No failed run was repeated on idle cores, so a slow machine is the likely cause, and no control shows it.

| Run | Commit | Cores for its stage | Nodes | Faults | Syncs | Median and longest sync | Late or failed answers | Other violations |
|---|---|---|---|---|---|---|---|---|
| `nodes-3` | d5eae93b | 8 for three runs | 3 | 200 | 95,036 | 0.46, 11.1 s | 303 | 0 |
| `nodes-5` | | | 5 | 180 | 66,235 | 0.50, 11.5 s | 102 | 0 |
| `nodes-9` | | | 9 | 106 | 42,083 | 0.56, 12.1 s | 105 | 0 |
| `large` | | 8 for six runs | 3 | 73 | 334 | 6.4, 31 s | 376 | 0 |
| `fedamp` | | | 7 | 91 | 5,429 | 4.9, 37 s | 5,596 | 0 |
| `extension` | | | 5 | 83 | 7,813 | 2.9, 35 s | 4,816 | 0 |
| `shared` | | | 5 | 82 | 7,635 | 2.6, 38 s | 5,776 | 0 |
| `slice` | | | 9 | 100 | 9,229 | 3.3, 67 s | 8,513 | 0 |
| `rollback` | | | 5 | 83 | 37,291 | 0.34, 127 s | 12,332 | 0 |
| `upgrade` | 34f47f59 | 8* for two runs | 5 | 82 | 39,248 | 0.28, 7.2 s | 8 | 0 |
| `release-upgrade` | | | 5 | 19 | 7,913 | 0.40, 4.9 s | 0 | 0 |
| `differences` | | 8* | 3 | 73 | 12,126 | 0.11, 5.8 s | 0 | 0 |
| `access` | be47111d | 4* | 3 | 30 | 2,973 | 0.04, 0.8 s | 0 | 0 |
| `noisy` | | 4* | 3 | 20 | 2,488 | 0.09, 1.1 s | 0 | 0 |
| `resize` | | 4* | 1 to 15 | 6 | 2,388 | 0.07, 6.3 s | 0 | 0 |
| `resize-faults` | | 7*, alone | 1 to 15 | 24 | 4,122 | 0.08, 3.8 s | 0 | 0 |
| `resize-partitions` | | 7*, alone | 3 to 9 | 12 | 2,390 | 0.11, 2.3 s | 0 | 0 |
| `resize-upgrade` | | 7*, alone | 3 to 9 | 23 | 2,101 | 0.07, 0.9 s | 0 | 0 |
| `resized` | | 7*, alone | 3 | 73 | 8,459 | 0.05, 1.7 s | 0 | 0 |

Each run with a sync above 3 s has missed the suite's target, and exits with 3 if it has no violation. The longest sync is the library's, outside losses of the quorum.
"Late or failed answers" are refusals after more than 5 s (at most 8.2 s), calls above their timeout, and errors or stale models of healthy nodes.

The scenarios of `experiments/promise_check` ran three times at 34f47f59. Their only failed checks were on answers under a quorum.

| Attempt | `move` | `restore` | `site-loss` |
|---|---|---|---|
| Together, on 8 shared cores | The load ended before the last fault | The same | The same |
| Together, on 8 cores beside `rollback` | 53 of 421,753 cases | The load ended first | 896 of 874,721 |
| In turn, on those cores | 0 of 664,435 | 3 of 563,788 | 0 of 1,197,257 |

The three are retryable refusals of a revocation or rotation that had waited at a node while the federation changed. 0.5.0 has that guard too.
One start of `--stage resize-faults` was stopped after seconds, to run its parts in turn.

## A search for tests that depend on timing

The tests with processes ran once with a patch that delays node 0 of each cluster by 80 ms in its first fragment write and in half of its log entries, which is the class of [a failure in CI](bugs/deleted-new-segment-stops-node.md). Three of 2,987 failed.

| Test | Cause | Change |
|---|---|---|
| Two comparisons of weights in `tests/test_reported_faults.py` | A node may choose neighbors before it has applied the last upload | They use one node |
| `test_suspended_copy_refuses_the_training_of_a_cluster_that_served_meanwhile` | The suspended owner's last backup arrived between the plan of `resume` and its request | `suspend` now waits for that backup |

## The second whole run, with cores for each run

The same seeds, workloads and limits, each run once. Other tests used the same disk throughout, and at times some of a run's cores. Those with an asterisk shared them with a full test run for their first six minutes.

**No run lost an upload or served a wrong model, and no refusal took over 5 s.** That is the control which the first run lacked: nearly all of its 37,930 missed limits came from the saturated cores.
**10 runs missed the target of 3 s for a sync, and `resized` failed.** The late syncs of `nodes-3` and `nodes-5` are [traced](bugs/late-syncs-under-combined-faults.md), and the others are not.

| Run | Commit | Cores | Faults | Syncs | Median and longest sync | Late syncs | Violations |
|---|---|---|---|---|---|---|---|
| `nodes-3` | 28c62a02 | 5 | 137 | 101,339 | 0.09, 7.2 s | 44 | 0 |
| `nodes-5` | 28c62a02 | 7 | 128 | 65,073 | 0.06, 6.6 s | 28 | 0 |
| `nodes-9` | 28c62a02 | 9 | 106 | 43,577 | 0.07, 7.3 s | 28 | 0 |
| `large` | 28c62a02 | 3 | 73 | 761 | 0.50, 10.4 s | 30 | 0 |
| `rollback` | 28c62a02 | 6 | 83 | 28,939 | 0.10, 1.6 s | 0 | 0 |
| `extension` | 28c62a02 | 6 | 83 | 19,376 | 0.04, 1.2 s | 0 | 0 |
| `slice` | 4c0b90fe | 10 | 100 | 21,244 | 0.07, 4.5 s | 2 | 0 |
| `fedamp` | 4c0b90fe | 8* | 91 | 27,256 | 0.07, 9.3 s | 88 | 0 |
| `shared` | 4c0b90fe | 6* | 82 | 11,327 | 0.07, 4.3 s | 38 | 0 |
| `upgrade` | 562acc93 | 6 | 82 | 29,502 | 0.04, 1.9 s | 0 | 0 |
| `release-upgrade` | 562acc93 | 6 | 19 | 6,359 | 0.04, 0.4 s | 0 | 0 |
| `differences` | 562acc93 | 6 | 73 | 12,272 | 0.04, 2.5 s | 0 | 0 |
| `access` | 562acc93 | 4 | 30 | 2,992 | 0.03, 1.4 s | 0 | 0 |
| `noisy` | 562acc93 | 5 | 20 | 2,673 | 0.04, 0.6 s | 0 | 0 |
| `resize` | 562acc93 | 6 | 6 | 2,208 | 0.04, 3.8 s | 6 | 0 |
| `resize-faults` | 562acc93 | 6 | 24 | 4,057 | 0.04, 4.2 s | 14 | 0 |
| `resize-partitions` | 562acc93 | 6 | 12 | 2,189 | 0.04, 0.8 s | 0 | 0 |
| `resize-upgrade` | 562acc93 | 6 | 23 | 1,950 | 0.04, 0.8 s | 0 | 0 |
| `resized` | 562acc93 | 6 | 73 | 8,715 | 0.03, 5.5 s | 12 | 125 |

`move`, `restore` and `site-loss` ran at 28c62a02, and failed none of their 642,487, 652,587 and 1,236,365 cases.

The violations of `resized` are errors of healthy nodes. The five that its report prints are from one second, in which one of three nodes was down, and neither of the others could sync an upload or its log for about 4 s.
A separate cluster on the same disk, which logged a command about every second, logged none in those five seconds. So the disk has probably stalled. That cluster had faults of its own, so this is no proof, and I did not date the other 120. The run was not repeated.

The runs were spread over two hours, beside the last fixes, so only those at 562acc93 have the release's server. The others lack later changes of rollbacks, `suspend` and the weights, and those at 28c62a02 also that of the log's trimming.
Two changes of the client library follow 562acc93, one of them in its blocking wait.

### An independent recorder at 562acc93

Its checker shares no code with fedkin, and was adapted to the changelog's new refusals. Each run took 150 s.

| Run | Faults | Requests | Reports |
|---|---|---|---|
| 3 nodes with TLS, token renewal and disk faults | 17 | 43,073 | 7 log lines of etcd on a disk that a fault had filled |
| 5 nodes with rollbacks, erasures and the other commands | 20 | 44,447 | None |
| Resizes from 3 to 5 and 3 with a replacement, and short retentions | 31 | 40,545 | 11 for `source_version` 0 after `--allow-expired`, and 3 for a copy that became the initial model in an extended federation. Both are documented. I read the first case of each |

No upload was lost or applied twice, and no version went backward.
