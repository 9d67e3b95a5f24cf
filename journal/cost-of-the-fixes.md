# What the fixes cost a sync

`7941230` (0.3.0) and `92934a6` ran alternately, three times each, on an otherwise idle machine with 32 cores. Both used `fedkin bench burst --encoding int8 --tls`. Figures are medians, with ranges.

| Load | Measure | 0.3.0 | `92934a6` |
|---|---|---|---|
| `--clients 3000 --syncs 3000 --duration 30 --processes 6 --fault kill` | p50, ms | 30.6 (29.6 to 31.0) | 32.3 (31.8 to 36.1) |
| | p99, ms | 168 (147 to 267) | 199 (184 to 294) |
| | Server CPU per sync, ms | 18.1 (17.9 to 18.7) | 19.9 (19.8 to 21.6) |
| `--clients 1000 --syncs 10000 --concurrency 480 --keep-alive --processes 8` | Syncs per second | 793 (601 to 1,238) | 844 (844 to 1,201) |
| | Server CPU per sync, ms | 7.62 (7.54 to 7.78) | 7.77 (7.66 to 8.15) |

Only the first load's p50 and CPU time differ beyond the ranges, by 6% and 10%. An earlier comparison, of `f70414e`, gave 608 (493 to 1,331) syncs per second against 1,167 (740 to 1,486). That did not repeat.

## Release 0.4.0

The same method, for `503fe67`. No later commit changes the sync path.

| Load | Measure | 0.3.0 | `503fe67` |
|---|---|---|---|
| The burst with a kill | p50, ms | 31.7 (31.0 to 40.1) | 32.2 (32.1 to 36.2) |
| | p99, ms | 163 (147 to 247) | 261 (208 to 305) |
| | Server CPU per sync, ms | 19.0 (18.4 to 21.6) | 20.1 (19.3 to 21.6) |
| Saturation | Syncs per second | 1,421 (1,386 to 1,445) | 1,108 (1,080 to 1,196) |
| | Server CPU per sync, ms | 6.91 (6.66 to 7.26) | 8.19 (7.94 to 8.24) |

At saturation the throughput is 22% lower and a sync takes 19% more CPU time, both beyond the ranges. The cost is not attributed to single fixes.

## The archive, zones and the new rule

`fedkin bench burst --nodes 9 --encoding int8 --clients 1000 --syncs 8000 --concurrency 240 --keep-alive`, alternately on 32 idle cores. No run had a wrong answer.
The ranges overlap, so these bursts of 8 s show no difference.

| Commit | Syncs/s | Server CPU per sync, ms | p99, ms |
|---|---|---|---|
| `7befe4f` | 949, 1,090, 1,074 | 10.9, 9.0, 9.3 | 432, 367, 392 |
| `25fe387` | 967, 1,008, 1,108 | 10.3, 9.8, 9.1 | 425, 417, 349 |
