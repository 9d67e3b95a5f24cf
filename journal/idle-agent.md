# The idle agent

With one export a day, 95 of the agent's 96 cycles retrained on the same sales and uploaded again. Each took 20 to 50 s, and its network moved by under 1%.

## The rule

After a change of its inputs, the agent runs 8 full cycles, and from then on every 8th: 19 of a day's 96. The others are *idle*. They hash the
files, ask for the client's status, and end before the sales are parsed or JAX is imported.

The inputs are the bytes of the sales, the catalog and the credentials, all options, the release, the business day, and the business day of the export.
The exact time of the export is left out, so a till that writes the same file every 15 minutes does not keep the agent busy.
Only a cycle that synced counts, and a changed or missing output, another version or a refused token makes the next cycle a full one.
Another version also restarts the count. At first it did not, so a store that had discarded its models in a rollback trained once, and was idle again.

## Cost

`PYTHONPATH=. python benchmarks/store_cycle.py --idle --exports wide.csv`: 3,000 products and 2,190,000 rows, over 1 Mbit/s and 60 ms, with TLS.
The store has no neighbors, so its downloads are smaller than in a fleet.

| Cycle | Time | Bytes up | Bytes down |
|---|---|---|---|
| 2 to 8, and 16 | 25 to 28 s | 25 to 50 KB | 26 to 50 KB |
| 9 to 15, idle | 0.9 to 1.0 s | 762 | 1,113 |

A day takes 10 minutes instead of 42. On a fast link, where a sync moves 464 KB, it takes 9 MB instead of 45 MB, by arithmetic.

## Accuracy

WAPE of 16 synthetic stores that start untrained (`python -m experiments.link.idle_cycles`, without the agent's adoption step):

| Seed | 8 syncs | 19 syncs | 96 syncs |
|---|---|---|---|
| 0 | 0.1712 | 0.1712 | 0.1694 |
| 1 | 0.1526 | 0.1530 | 0.1552 |
| 2 | 0.1721 | 0.1723 | 0.1737 |

The differences have both signs, and are at most 0.003.

## Options

| Option | Why not |
|---|---|
| Idle cycles only read the model, with `If-None-Match` | A read creates no version, so it never brings in a neighbor's later upload |
| Upload the last parameters again, without training | It saves the training, but judging the blend on held-out days still needs the sales and JAX, and the traffic stays |
| Sync when a neighbor has uploaded | Each such sync is an upload that wakes the neighbors again, so it needs the same fixed interval as a limit |
| Idle cycles without any request | A rollback or a revocation would go unnoticed for two hours. The status costs 1.9 KB |

What the neighbors learn thus reaches an idle store within 8 cycles, two hours by default.
