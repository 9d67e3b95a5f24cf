# What the fixes of 0.5.1 cost the sync path

`benchmarks/sync_throughput.py --rows small,large`: five nodes with TLS and without an archive, saturated for 7 s, on an otherwise idle machine with 32 cores and one disk. The two commits alternated. Every sync completed, and no answer was wrong.

| Model | Commit | Syncs/s | CPU ms per sync | p99 ms |
|---|---|---|---|---|
| 11,000 parameters | 2143b62f (0.5.0) | 2,534, 2,794, 2,695 | 4.08, 3.59, 3.58 | 594, 402, 420 |
| | 3b0d0a70 | 2,812, 2,803, 3,068 | 3.61, 3.57, 3.37 | 438, 405, 409 |
| 200,000 parameters | 2143b62f | 873, 802, 928 | 10.69, 9.35, 9.11 | 1,487, 1,464, 1,562 |
| | 3b0d0a70 | 730, 715, 722 | 9.54, 9.79, 8.74 | 1,594, 1,574, 1,435 |

CPU per sync is unchanged. **With large models the throughput fell by 17%, outside the range of 0.5.0, and the cause is not known.** The nodes wait more rather than compute more.
