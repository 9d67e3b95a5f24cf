# After an audit a node kept more memory than the manual states

**Found by** an independent tester (a model) who tested the core.

**Symptom.** After `fedkin audit uploads`, the nodes stayed at 1,731 to 2,034 MiB, above the need that the operator guide states.

**Cause.** `fedkin serve` tells glibc to keep freed buffers of up to 32 MiB on the heap, [to save page faults](../sync-cpu.md). Each thread has its own arena,
and each arena keeps its own peak. The audit reads large batches in many threads.

**Fix.** `glibc.malloc.arena_max=1`. The same audit then left 986 to 1,068 MiB, and on a one-node cluster 664 instead of 1,076.

**Cost.** Threads share one lock for large allocations. I measured the whole commit against 0.3.0, not this setting alone: five nodes, `int8`, TLS, three alternating runs.
A burst took 21.3 ms of CPU for each sync (20.5 to 23.0) instead of 19.8 (17.1 to 21.5). The saturated throughput shows no difference beyond the host's load:

| Seconds that the virtual CPUs waited for the host | 0 | 5 | 42 | 197 | 238 | 503 |
|---|---|---|---|---|---|---|
| 0.3.0, syncs/s | 1,486 | | 1,167 | | 740 | |
| With this fix, syncs/s | | 1,331 | | 608 | | 493 |

I had blamed the disk for that spread in earlier runs, without looking at the wait.

**Test.** `test_threads_that_use_a_large_buffer_in_turn_share_its_memory`.
