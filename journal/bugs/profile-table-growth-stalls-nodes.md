# The first upload of a late-enrolled client stalled all nodes

**Found by** an independent tester (a model) who tested the HTTP interface.

**Symptom.** With 500,000 enrolled clients, one upload of the last client took 1.4 GB on each node, and other federations got 503 for seconds.

**Cause.** The profile table has a row of 2.9 KB for each client index. `ndarray.resize` writes zeros to all new rows, while it holds the GIL.

**Fix.** `_grow_array` resizes the array while it is read-only, for which NumPy skips the filling. It then drops the new whole pages with
`MADV_DONTNEED`, so that they read as zeros, and writes only the two edges. Elsewhere than on Linux, or if the call fails, it writes all.
A short lock keeps `get_sketches` from seeing the rows between these steps.

| Alternative | Why not |
|---|---|
| Rows in the order of the first uploads | Nodes that load a checkpoint would order them differently, and every kernel indexes by client |
| Map a million rows at the start | 2.9 GB of address space for each federation |
| A new zeroed array at each growth | It copies all rows, which is the same stall |
| `mmap.resize` | It refuses while an array uses the mapping |

In the first case the node now grew by 7 MiB, and none of 606 other syncs failed. A node's heap has huge pages, so an upload can take 2 MiB, and a few thousand
scattered ones fill the table, one page at a time. The sizing table therefore has a term for each enrolled client.

**Tests.** `test_first_upload_of_a_late_client_takes_little_memory` failed before, with 599 MiB. `test_growth_keeps_the_old_rows_and_adds_only_zeros`
guards the new code.
