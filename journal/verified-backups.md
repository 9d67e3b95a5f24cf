# Verified backups

## The problem

[The continuous backup](continuous-backup.md) confirmed and deleted on its own bookkeeping. A draft outlived a failed write, `--replace` deleted before it read, and one
receipt stood for all rows of a previous backup. Each of those lost acknowledged uploads while the status exited with 0.

## Decisions

The alternatives were rejected on reasoning.

| Question | Rejected | Chosen |
|---|---|---|
| What survives a failed step? | The draft with its client rows: each new field could repeat the bug | Nothing. Five attempts for each request, and a backlog in confirmed parts, keep the progress |
| How does a node know a manifest of 0.5.0? | A longer change key: nodes of 0.5.0 would show a growing lag. A new field: they drop it, so replicas would differ | A prefix of the nonce in the manifest's name, which every release stores unchanged |
| When does the writer list the objects? | Only after certain events, which had missed a remount | In each step, before the confirmation. The same listing selects what to delete |
| Where are a restore's omissions? | In the archive, which may be read-only | In the ledger, from level 2. Before that, a restore checks first and refuses |
| When is a previous backup deleted? | By age alone: a second copy for a week after each `resume` | After a comparison of its rows with the history, and of its payloads with the new backup's indexes |

The manifest's new fields are optional, so 0.5.0 reads it. But its writer deletes objects that it does not know, and the next upgraded writer would have taken that for damage.
So the definition's copy and the backlog's parts begin at level 2.

## The cost

`benchmarks/backup.py --nodes 3 --encoding int8 --front-share 0 --processes 1 --clients 1200 --syncs 1000 --duration 40`, on four cores of a machine with a load of 30 to 50.

| Code | Writes, listings, reads | CPU for each sync, with etcd's part | The writer's CPU above its peers' mean | p99 | Highest lag |
|---|---|---|---|---|---|
| Before | 34, 5, 0 | 25.0 ms, 5.1 ms | 1.8 s | 47 ms | 21 s |
| After, two runs | 37, 7, 8 | 30.8 and 30.6 ms, 6.9 and 6.3 ms | 1.3 and 1.6 s | 150 and 66 ms | 21 and 20 s |

The later code also has other fixes. The CPU rose on every node and in etcd too, and not more on the writer, so the machine's load is the likely cause, but these runs do not
prove that. The full burst on five machines was not repeated.
