# The fault checks excused failures that the promises forbid

**Found by** an independent reviewer (a model) who compared the checkers with docs/promises.md.

**Symptom.** Release 0.3.0 passed the long suite, and independent testing then found 170 scripts' worth of bugs.

## What was excused, and what is checked now

| Check | Before | Now |
|---|---|---|
| The library's timeout | 120 s, so no call failed | The default. Each failed call is recorded, and the client repeats it |
| A sync with a quorum | 60 s | 15 s in the long suite. CI keeps 60 s |
| The end of an outage | When the last node had recovered | When a majority answers `/readyz` |
| A sync that fails on every retry | Excused if it touched an outage | A violation |
| A single request's error | Never checked | A violation on a healthy node in a healthy majority, in the long suite |
| Stale reads | Exempt from the version floor | The floor is what the application has received, by raw HTTP or from the library, which now also calls `get_model` |
| Promise 10 | The count that the node writes into the weights | Also a run under `fedamp` with a large sigma and `neighbor_count` earlier uploads, so the checker knows the count |
| Workload | No admin change, read error or copy | Revocations, rotations and erasures under all faults; `fail_reads`; `restart_from_copies`; 4.2 million parameters; a move and a restore |

In `experiments/promise_check`:

| Exemption | Now |
|---|---|
| An old token could get a stale model during any fault | Never. The recorder asks for stale reads once `/v1/cluster/stale-reads` permits it, which is when `AdminClient` returns, and for all else at once |
| Clients whose credentials changed after the last change log were left out | The scenario runs `cluster status` after the last change, as the manual requires, and every acknowledged change must hold. A change by HTTP after that command is still lost with the cluster, and is not tested |
| The recorder repeated a 409 at a move's destination | Removed. [The node was wrong](revocation-at-move-destination.md) |
| A disconnected upload could vanish during any fault | Only if its node or the majority has failed, or during a move |
| The library could fail at any time, with a timeout of 6 s | Six more clients have the default, and may fail only in an outage |

**Tests.** `tests/faults/test_checker.py` and `test_promise_check.py` have a failing history for each check. `choose_one_neighbor_less` is a real node
whose count agrees with its shortened lineage: only the new check finds it.

## Why CI omits two checks

The first run with them had a node's disk on a file system that other work shared. Its syncs stalled for about 9 s (the kernel reported 17% of full I/O pressure),
and two healthy nodes of three refused 270 requests. The same seed with disks in memory had no such stall. The checks of `faults/timing.py` therefore belong to the long suite.

## Wrong guesses

- The checker took a model without inputs above version 0 for a fault. A restore raises the version of a client without uploads too, so that is legal only after one.
- An admin's call that spans a restore gets `conflict`, as docs/api.md says. The checker permits that only if the call overlaps the restore.
- A review found two checks looser than before. CI passed a library call that raised at once if its repetition succeeded; that is a violation again.
  And with the new faults, the first 70 no longer had every episode, so a run now has at least one whole round.
- The promise check's first restore on five nodes failed 1,516 requests of short-lived federations that have no backup. The new cluster rightly asks their
  clients to wait for a restore, so the check of healthy nodes leaves out those that were created in the lost cluster.
- The runner waited forever for its minimum of syncs once a client's task had raised. It now stops.

## A find of the new checks

It was [traced later](blocked-node-is-asked-to-lead.md). In one run on nine nodes (seed 109), `block_outbound_connections` on four made healthy nodes refuse or time out 13 requests within 2.7 s, and seven syncs
of the library took up to 3.8 s. No call failed. Four healthy nodes selected etcd members of the blocked nodes, two of them only after 2 s. The machine was loaded, and nine more such episodes, eight of them with the leader, had no error.

## Not checked

Under the default rule, a node that asks the rule for fewer neighbors passes. The count would need a second implementation of the rule, with the node's
replica at that moment. `restart_from_copies` copies the disks at the kill, so it loses no upload; older copies are tested in `tests/cluster/test_timelines.py`.
