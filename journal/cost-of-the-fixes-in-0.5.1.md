# What the fixes of 0.5.1 cost the sync path

`benchmarks/sync_throughput.py --rows small,large`: five nodes with TLS and without an archive, saturated for 7 s, on an otherwise idle machine with 32 cores and one disk. The two commits alternated. Every sync completed, and no answer was wrong.

| Model | Commit | Syncs/s | CPU ms per sync | p99 ms |
|---|---|---|---|---|
| 11,000 parameters | 2143b62f (0.5.0) | 2,534, 2,794, 2,695 | 4.08, 3.59, 3.58 | 594, 402, 420 |
| | 3b0d0a70 | 2,812, 2,803, 3,068 | 3.61, 3.57, 3.37 | 438, 405, 409 |
| 200,000 parameters | 2143b62f | 873, 802, 928 | 10.69, 9.35, 9.11 | 1,487, 1,464, 1,562 |
| | 3b0d0a70 | 730, 715, 722 | 9.54, 9.79, 8.74 | 1,594, 1,574, 1,435 |
| The same, on a new cluster and another machine | 2143b62f | 922, 951, 715, 854 | 10.01, 8.85, 9.38, 8.54 | 1,500, 1,769, 3,686, 2,636 |
| | 26dc2e3e | 946, 920, 934, 918 | 8.54, 9.10, 8.98, 9.19 | 1,724, 1,768, 1,480, 1,518 |
| 11,000 parameters, a third machine | 2143b62f | 2,409, 3,073, 2,732 | 4.23, 3.34, 3.58 | 632, 389, 433 |
| | e40b9ada | 2,989, 3,003, 2,951 | 3.46, 3.41, 3.51 | 376, 393, 367 |
| 200,000 parameters, after those | 2143b62f | 663, 715, 1,067 | 11.57, 9.43, 9.21 | 1,814, 1,639, 1,809 |
| | e40b9ada | 1,032, 769, 950 | 9.69, 9.01, 9.04 | 1,625, 1,579, 1,648 |
| 11,000 parameters, a fourth machine | 2143b62f | 2,545, 3,064, 3,181 | 4.01, 3.31, 3.24 | 604, 367, 392 |
| | 844d6d03, with the secret sketch seed | 2,592, 3,160, 2,807 | 3.68, 3.23, 3.59 | 676, 362, 404 |
| 200,000 parameters, after those | 2143b62f | 1,243, 648, 821 | 9.79, 10.62, 8.62 | 949, 1,645, 1,606 |
| | 844d6d03 | 938, 1,215, 812 | 8.52, 8.36, 9.59 | 1,379, 1,282, 1,477 |
| 11,000 parameters, a fifth machine, whose host was busy | 2143b62f | 1,572, 1,013, 1,297 | 4.95, 5.45, 4.88 | 1,992, 1,172, 947 |
| | f0f8b95e | 619, 1,002, 1,777 | 7.53, 5.65, 4.37 | 2,236, 1,338, 651 |
| 200,000 parameters, after those | 2143b62f | 244, 553, 796 | 22.05, 11.90, 10.77 | 4,445, 1,410, 1,037 |
| | f0f8b95e | 531, 601, 722 | 11.98, 11.79, 10.61 | 1,612, 1,485, 1,787 |

CPU per sync is unchanged. In the first comparison, where the large models followed the small ones on one cluster, their throughput fell by 17%. The second, with the large models alone, did not repeat that, and 0.5.0 itself varied as much.
The third and fourth had the order of the first, and did not repeat it either: the throughput of large models varies by a third between runs of one commit. No comparison has an archive, whose [checks](verified-backups.md) have their own cost.

In the fifth, the virtual CPUs waited for the host about as long as they ran, so single runs differ threefold. Its medians of wall time and CPU time are within the range of 0.5.0, and it could not show a small cost.
