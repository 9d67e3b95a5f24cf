# Imports that cannot stop a node, and restores that fail closed

Release 0.2.0 trusted a backup whose checksums were right, took a missing change log for an empty one, and had moves
with no way out. [export-and-import.md](export-and-import.md) has the mechanism itself. Unless a figure is given, an
alternative below was rejected on reasoning.

## A committed record is replayed for ever

Four backups with valid checksums stopped 0.2.0 in three places. `tests/compatibility/0.2.0-stuck.tar.xz` has the clusters.

| Content | Where it failed |
|---|---|
| A duplicate client id | `IndexError` in the apply, on all three nodes at every start |
| A lineage with version 2^64 - 1 | SQLite's integer, in the checkpoint |
| A current model with that version | Accepted and checkpointed. The restore then added 1, which MessagePack cannot encode |
| Two ids with one index | Applied and checkpointed. The next start took the file for damaged |

I expected only the first two. The last one needs a migration, since the bad rows are already in the file.

| Option | Verdict |
|---|---|
| Catch every exception of a rule | No. It misses three of the four, and a rule that fails halfway leaves changes that no checkpoint has, so restarted nodes would differ |
| Apply to a copy of the state first | No. It doubles the hot path |
| All checks in the state machine | No. A node that replays an old log under stricter rules differs from one that has checkpointed it. And a model's inputs are in the database, which rules do not read |
| Two levels | Chosen. The state machine rejects only what could never have been checkpointed. The importer checks the rest before its commit |

For the same reason each new effect hangs on a new field of its record, whose default does nothing. My first design stored the counter
floor when a restore was applied; a node that replayed a restore of 0.2.0 would have had one, and its peers not.

The check costs 0.8 microseconds for an upload, whose apply takes about 8. The ledger now imports `attention`, to check profiles and settings. The
alternative, an index that tolerates bad profiles, would have left a client without neighbors and nobody informed.

`tests/fuzz/test_ledger_records.py` mutates a valid history with every type of record. It finds nothing in 4,000 seeds. To see that it
can, I removed three checks in turn: it failed at seeds 9, 47 and 37. CI runs 150.

## What "intact" means

`verify-backup` calls the importer's checks, and `backup` runs them on its own frames. A dry run through a real state machine would
share more code, but holds every receipt as an object; the checker keeps 33 bytes for each.

- **The missing input** was a race. A page took its clients, waited for a checkpoint, and then asked which uploads were retained. A loop of 315
  backups under load did not hit it here; stalling the checkpoint does at once. Such a page now counts as incomplete.
- **The erased receipt.** A model that waits for its rebuild names an input whose receipt has expired. Below the first imported id that
  was an error. Between two ids it was worse: the offset could map it to another federation's upload. Unknown inputs now become id 0.
- **A removed frame.** A hash chain would need a new file version, and a program that rewrites the frames would renew it. Each page
  instead states how many pages and uploads precede it.
- **A lost upload.** Refusing the backup protects nothing, but replacing last night's file could destroy the only copy. So the backup goes on, and the
  old file is kept if it has those bytes. The export marks the loss, so that an import can still refuse bytes that are merely absent.

## Which token is the latest

0.2.0 logged its own requests with the administrator's clock, and replayed everything from five minutes before the backup. That
undid a rotation from a second admin file. The cluster now gives each change a time that only rises, and the log holds states that it reads back
from the cluster. Merging is a maximum for each client, so any log or later backup can be added in any order. The generation alone
cannot order them, because it forks at a restore.

No design can prove that a log is complete once the cluster is lost. The question is what counts as evidence against it.

| Option | Verdict |
|---|---|
| Revoke every token at a restore | Safe, but 12,000 stores need new files |
| One admin file owns a federation | Breaks every second operator, and HTTP |
| Refuse if a change appears that no supplied log made | A chain that enrolls by HTTP could never resume without the override, and would learn to pass it always |
| Each log registers before it changes anything | Chosen. The backup names each log and its last use, so `resume` can say which file it needs, and tell an outdated copy |

What remains unknown is a change after the last logged entry, by HTTP or by a log on another machine that had never registered.

My first `resume` repeated changes with the ordinary requests, which gave them new times. A test that kills the command after each request
failed at request 16: a client that had been added in order to be revoked now looked later than its revocation. The same flaw
let a repeated rotation hide a revocation in a log that arrived late. Repeated changes now keep their times.

A rollback of whole disks shows as a log that is ahead of the cluster. Rounds are compared within one history. My first history id repeated
when a cluster was bootstrapped again from the same files, which gave a false alarm, so it now has a time. Without a credential change, the evidence
lasts only until the rounds have caught up. `cluster status` reports and does not suspend: a wrong log must not cause an outage.

## Errors during a restore

An unknown token is retryable while its federation is importing or suspended. I first did the same for an unknown federation in any
cluster that had created none; a benchmark against an empty cluster then retried for ten minutes instead of failing. Now only `--replaces` says so.

## Ways out of a move

The source cannot know whether the destination has served, so it may not simply take the federation back. The destination's ledger therefore remembers an
import that was deleted before it served. With that proof, a cancelled move resumes exactly, and a repeated one copies again. Without it the source
becomes a restored backup, whose versions jump. The same transition, `suspend`, covers a lost cluster on either side, and a rollback.

An endpoint is checked without a token, because a mistyped host may belong to someone else. A client keeps its old cluster until the new one
has answered once. Going back at any later failure could reach an old cluster that was rolled back.

## Cost

`benchmarks/move.py --process-count 2`, with everything on four cores of a machine whose load average was 40 to 85. With 12,000 clients,
`verify-backup` read 1.4 GB in 1.8 to 2.1 s. Comparing the log with the cluster took 0.3 to 1.0 s, and a logged revocation 0.1 to 0.4 s.
[The last section](#measured-moves) has the moves. With the destination killed at each step, 239 calls timed out and succeeded when repeated.

One run on the sync path of 0.2.0, at a load average of 30 to 45, moved in 27 s and restored in 17 s, against 58 s and 20 s on the grid. The runs did not
alternate, so I cannot tell the load from the path. 12,000 clients with 200,000 parameters were not run, for lack of disk space.

## Measured moves

`PYTHONPATH=. python benchmarks/move.py` moves from one node to five with TLS while clients sync, and [checks their history](../docs/promises.md).
Each row is one run on four shared EPYC cores, with about one upload for each client. All passed. The last three rows were
measured with the previous HTTP server.

| Clients, `float32` parameters, syncs/s | Killed at each step | Move | Pause | Slowest sync | Backup, restore |
|---|---|---|---|---|---|
| 12,000, 20,000, 67 | Nothing | 57 s | 0.9 s | 7 s | 12 s, 17 s |
| The same | The source | 65 s | 8.0 s | 21 s | 12 s, 24 s |
| The same | The whole destination | 89 s | 19.9 s | 46 s | 15 s, 24 s |
| 1,500, 200,000, 20 | Nothing | 20 s | 0.6 s | 5 s | 7 s, 11 s |
