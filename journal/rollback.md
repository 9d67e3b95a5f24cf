# Rollbacks, first models and partitions

## The problem

After eight rounds of a bad client release, a fleet of 48 needed 26 rounds to recover. A restore from a backup brought the models back, but the next
sync of each running client undid it (error 0.550, against 0.553 without the restore). A new client had only the initial parameters, and with two
countries in one federation 48% of the weight crossed the border.

A rollback and a first model are one operation: a new version that copies the inputs and weights of an existing one, less those that it may no longer have.

## What a rollback does with the profiles

This decided the design. Copying a lineage needs no payload. But the attention profile describes the bad upload and the bad model, and
the history keeps no profiles. `experiments/rollback_profiles.py` (48 clients in 4 groups, 70% online, 8 bad rounds, 3 seeds) gives this error, which was 0.122 before:

| Profiles | After 1 round | 2 | 4 | 8 | 16 |
|---|---|---|---|---|---|
| No bad release | 0.123 | 0.122 | 0.122 | 0.122 | 0.121 |
| No rollback | 0.708 | 0.568 | 0.391 | 0.224 | 0.132 |
| Kept, and no neighbor until the next upload | 0.241 | 0.189 | 0.151 | 0.131 | 0.122 |
| Emptied | 0.200 | 0.199 | 0.157 | 0.132 | 0.122 |
| Saved for every version (3.8 KB each, 4.4 GB a day for 12,000 clients) | 0.122 | 0.124 | 0.124 | 0.121 | 0.120 |
| **Rebuilt from the sketches of the inputs** | 0.122 | 0.124 | 0.124 | 0.121 | 0.120 |

Both cheap options give back much of the rollback in the first round, because the first clients to return find no neighbor of their group. Rebuilding
equals saving, and costs nothing until it is needed. The sketch is linear, so the model's sketch is the weighted sum of its inputs' sketches, and no model is blended.
Each distinct input is read once. The slow statistics (rate, kinship) stay those of the bad period, which made no measurable difference.

The restored upload becomes `Client.upload` again. So the caches, the repair order, exports and rebuilt models follow without code of their own.
The upload with the highest sequence is pinned separately, since a client's latest upload never expires.

## One record cannot hold it

12,000 lineages and profiles are 55 MB, and an entry has 1 MB. These options were judged, not built:

| Option | Why not |
|---|---|
| Batches from the command | Between two batches, a restored client can blend a bad upload of a later batch. A killed command leaves half a fleet |
| Build each version at its client's next read | Offline clients would pin their inputs, and be no neighbors, for days. Every backup would carry the pending state |
| Suspend the federation | It stops the other clients during the rollback of a list, and raises every version as a restore does |
| **A fence, then batches from any node** | Chosen. The fence is the rollback's single point in the log, and the fenced clients are the whole work list |

The fence raises `settings_generation`, which already rejects every model whose neighbors were chosen earlier. A partition change does the same, so neither
needed a check for each neighbor in the round kernel. The price is a conflict for a change of settings that is in progress at that moment.
An export waits while a rollback is pending, so no backup or move has a part of one.

An unexpected exception in the driver is logged and retried. It would otherwise stop the node, and then each node that takes over.

## Refusing replaced training

An upload states its base version, and the kernel compares it with one column. A lagging coordinator therefore cannot apply it, and neither can a delayed attempt.
The version floor alone could not serve: a status request raises it without a model. The base is that of the `Client` object, so a second process that
only predicts from the same state directory does not vouch for the trainer's parameters.

At first every upload had the header `Fedkin-Base-Version`, and the fault checks' lists of permitted headers were widened for it. Sending it only after a known rollback
is unsafe by itself: a read whose response is lost, or one from another state directory, ends the refusal of uploads without it. The review found that the floor closes that gap.
A rollback that a client has not seen is above its floor, provided that the status, which raises the floor, also names the last rollback. So every upload has
`Fedkin-Min-Version`, as most had in 0.4.0, and the server takes the base to be at most that. A client that was never rolled back sends no new header, and the lists are narrow again.

A client that states no base (0.4.0, curl) could be accepted always, which undoes the rollback silently, or refused always. Instead its first read after the rollback is
committed, and ends the refusal. A client of 0.4.0 was run once against it: two refusals, a read, a sync. The agent of 0.4.0 never reads again, so it stays refused until it is upgraded.

## `restore --replace` refuses nothing

`--replace` also repairs a diverged ledger, repeats a restore and refreshes a rehearsal, so it does not say that the newer models are bad. In those cases the clients hold
the only copy of their training. A refusal would also end every loop that follows the manual of 0.4.0, and block its agents for good. So the operator says it with
a rollback between `restore` and `resume`, and `restore --replace` prints that command.

## Which version belongs to a round

The first rule compared log positions. It needed special cases for imports, whose models all have the import's positions, and it was wrong for a late model:
`--to-round` with a receipt's round id skipped the version of that very upload. Now a version is later if one of its inputs is, or if it is a copy from a later round.

A rollback to the initial parameters has no history row. So each client keeps a short list of its copies, which also gives the dashboard and the audit their marks
without a change of the history's format.

## Time

`benchmarks/rollback.py`, 12,000 clients in `int8`, with all processes on three cores of a busy Xeon, and the uploads in the page cache:

| Nodes | Parameters | Passes before the point | Sources found by | Plan | Total | Nodes' CPU |
|---|---|---|---|---|---|---|
| 1 | 100,000 | 2 | A lookup for each client | 6.1 s | 21.7 s | 21.7 s |
| 1 | 200,000 | 1 | The same | 8.6 s | 24.7 s | 28.0 s |
| 5 | 20,000 | 2 | The same | 9.7 s | 27.9 s | 38.0 s |
| 1 | 200,000 | 1 | A scan backward from the point | 0.8 s | 14.2 s | 12.5 s |
| 5 | 20,000 | 2 | The scan | 2.9 s | 22.4 s | 33.7 s |
| 1 | 100,000 | 2, then 600 clients revoked: 9,512 models blended again | The scan | 1.2 s | 33.7 s | 28.2 s |

The lookups by version took over half of the time, since the plan and the driver each did 12,000 of them.
Five nodes with 200,000 parameters need 24 GB of disk, and were not measured. Neither was a cold disk, which must deliver 2.4 to 7 GB.

Right after a move or restore, a point before the import scans all imported lineages. The fence takes time in proportion to the clients, on every node's event loop.

## Partitions

A filter on the candidates of the approximate search would starve a canary group: of a partition with 1% of the fleet, a window of 1,024 clients has 10. So the table
keeps the row indexes sorted by partition. A partition with at most 256 eligible members is compared in full, and a larger one gets a window of its own members.
The sample of unrelated clients, which decides isolation, is also from the partition.

| 12,000 clients in 20 groups | Selection, two runs | Neighbors | Of the own group |
|---|---|---|---|
| No partitions | 146, 176 µs | 32.0 | 100% |
| 2 partitions | 196, 246 µs | 32.0 | 100% |
| 100 partitions | 130 µs | 5.2 | 97% |

The window of members is scanned one client at a time, which probably explains the 50 to 70 µs. For a dense partition, the vectorized scan with a filter should remove most of that. It was not tried.

A partition is archived with the credential, but has its own time, and changes no credential generation. With one generation for both, an upload in progress would have
failed as if its token had been rotated.

## Found by the review

| Bug | Cause | Fix |
|---|---|---|
| After a move or restore, a rollback to a point whose lineage had expired reset the client to the initial parameters, and called that exact | "No lineage has expired" was read from `history_horizon`, which starts at 0 in the new cluster | In an imported federation a missing lineage counts as expired |
| An unreadable input kept a rollback pending forever | No end was defined | See below |
| `fit(parameters=...)` uploaded replaced training after another process of the directory had read the new model | It took the directory's base version, not the object's | `Client.base_version` serves `sync`, `fit` and JAX |
| `TorchAdapter(keep_module=True)` uploaded a replaced checkpoint at its second start | The first start's read counted as proof that the checkpoint was newer | It loads the rollback's model until the next upload. That can discard one interval of good training |
| An erasure's version was "expired" after a rollback to it | `base_version` holds only the last initial version | `erasure_base_version` counts too |
| An export during a rollback said that the federation "was replaced" | An earlier condition hid the right error | It is removed |

Three ends for an unreadable input were weighed. A cancellation leaves half a fleet rolled back. Committing the exact lineage without reading it gives the client a model that it
cannot read, and gives others a neighbor that stalls their syncs. So after 10 minutes of failed reads with a quorum, the input counts as lost, which no tolerated failure causes.
The version is marked as inexact. A repetition used to answer "already rolled back", and now copies again if that adds an input.

## Faults

`python -m faults run --nodes 5 --replaced-clients 24` with 27 faults, including power cuts of all nodes, wipes and a restart from copies: 15,340 syncs,
177 refusals and 183 copied versions, each audited, without a violation. The scenario's first run stopped because the runner resumed only its own federation.

## A restore repeats a later rollback

A backup from between a bad release and its rollback has the bad models. Its restore brought them back without a word, as models and as neighbors, also with an archive.

| Option | Result |
|---|---|
| Report the rollback, as for settings and extensions | The operator can miss it, and the first syncs blend the bad uploads. Unlike an extension, a rollback needs no data that the archive lacks |
| Archive each client's rollback with its credential | It could refuse exactly the replaced training. It needs a new column in every client's row, and 12,000 archived credentials for each rollback. Not built |
| **Log each rollback with the federation, and repeat it in `resume`** | Chosen. An entry is the target, two times and a compressed bit for each client |

The last 32 entries are in the ledger, each export, each record of the archive and the saved state. `resume` compares request ids, so no clock decides what the backup lacks.
It reads the log backward, since a rollback to a point before another one undoes that one. Round ids are used again after a restore, so entries are ordered by time.
Whether a point precedes the backup was at first also judged by time, and a second reader found that a node's slow clock then hid the rollback. Within the backup's own history the round now suffices.

The repetition is an ordinary rollback, so it also refuses the good training since the first one. That is at most the age of the backup.
A rollback whose point is after the backup is not repeated: the backup has none of its models, and a refusal would discard all training since a backup of any age.
A client that has been offline from before that rollback until after the restore can then upload its replaced training once.

A review found two more bugs. A mask is by client index, but `resume` enrolled the clients that the backup lacks in another order: newest first from the archive, by id from the saved state,
and erased ones last. So it refused the training of the wrong clients among them. It now keeps the order of enrollment, which needs no new format. After restores of two branches, or with an incomplete source, those indexes can still differ.
And a delayed `resume` could start its rollback after another one had finished, which discarded new uploads. It now checks the phase's generation after its plan.

The default of `restore --replace` was weighed again, and stays. Accepted training can still be discarded by a second restore and a rollback. Refused training is gone.
