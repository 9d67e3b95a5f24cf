# Rolling upgrades

## The problem

Each of the releases 0.2.0 to 0.4.0 raised the peer protocol's version and converted `ledger.sqlite` at its first start. So every upgrade stopped all
nodes, and none could be undone. An earlier node also stops at a log entry of a later version, and the log keeps that entry, so one node that writes early
ends the rollback for all.

## The design

One number in the ledger, the level, selects what nodes write. A release runs at its own level and the previous one. This release has only level 1,
so it contains what the *next* release needs from it, and no mixed mode with 0.4.0.

| Question | Options | Choice |
|---|---|---|
| Where do nodes report their release? | Heartbeats; the ledger | The ledger, in the progress record. The rule then rejects a record that commits late, after a node has gone back. A wiped disk has no report, and an unreachable node still shows its release |
| Which format has the record that raises the level? | The new one, which stops earlier nodes without any check; the old one | The old one. The record can be rejected, and an entry that earlier nodes cannot decode would then end the rollback without a finalization |
| When does `ledger.sqlite` get its version? | At the first open, as before; with the checkpoint that has the level | With the checkpoint, in its transaction. A snapshot has the version of its state, so it travels in both directions between releases |
| Does each level raise the file's version? | Only if its rows change; always | Always. An earlier release takes a row that it cannot decode for damage, and would give up its ledger |
| At which level does a new cluster begin? | 1, and then finalize; that of the release | That of its first entry. A default in the code would differ between two releases that replay one log |
| Does the level select the peer protocol? | Its version byte; names of calls and channels | Names. A node with an empty disk must connect before it knows the level |

`finalize` also needs every node to be ready. A node is ready only after its first report, so one that is being restarted with the previous release blocks it.
A node that goes back after the check stops at the record, before any checkpoint has the level.

Only log entries, `ledger.sqlite` and snapshots read their version from the level today, since no other format has two versions that one release writes.
`tests/ledger/test_levels.py` fails if the version of segments, profiles or frames changes without a level.

## The test

A test with two equal releases would show only the negotiation. `faults/next_release.py` patches a process into a later release, which from its level on
compresses log entries and the cluster's row, and always sends a longer heartbeat. A copy of the source tree would compile all kernels again wherever
`NUMBA_CACHE_DIR` is set.

My first episodes restarted several nodes within one fault. The checker takes a fault of a majority for an outage, and excuses errors during it. Each
restart is now an episode of its own, so all timing checks apply.

Release 0.5.1 adds level 2. `faults/previous_release.py` unpacks 0.5.0 from the repository's history, and the same episodes run from it to the present code.

## Measured

Three cores that were shared with other work, one run each.

`python -m faults run DIRECTORY --nodes 5 --only upgrade --faults 19 --syncs-per-s 20 --client-count 60` upgrades three nodes, returns them, upgrades all, finalizes, and begins the next upgrade.
In between it wipes or cuts the power of two nodes, so nodes of both releases installed snapshots in the mixed cluster. Its 2,840 syncs violated no promise. The library's longest one took 0.29 s
during the ten upgrades of a node, and 0.84 s during the three returns.

`benchmarks/upgrade.py OLD_COMMAND --history-syncs 8000` upgrades three TLS nodes of 0.4.0 with 12,000 clients of 2,000 parameters and 20,000 syncs of history, under 20 syncs/s by that release's clients.

| Step | Time |
|---|---|
| All nodes stop | 2.9 s |
| All start, convert and serve, after `fedkin compile` | 6.5 s |
| Longest of 800 syncs, none of which raised | 10.4 s |

The clients' default timeout is 15 s, so the nodes must be started within about 4 s of their exit. A longer history was not measured.
