# The slice cache

This entry describes the design up to release 0.2.0 (2098167). [grid.md](grid.md) says what replaced which part, and why.

## Private memory or mapped segments

Now that a node stores what it blends, the page cache could be the cache. `experiments/slice_cache/compare_mapping.py`,
slices of 160 KiB, CPU ms for each slice, three runs on a busy machine:

| | Store | Blend of 33 |
|---|---|---|
| Direct write, and a copy in private memory | 0.097 to 0.116 | 0.55 to 0.57 |
| Buffered write, and a mapping | 0.142 to 0.148 | 0.50 to 0.57 |

They cost the same. A mapping would also survive a restart of the process, and remove the loader's local path. It lost
on correctness: a page that the kernel reads again is not checked against its checksum, so a flipped bit would become
a committed model, and an I/O error would be a SIGBUS. `cache_bytes` could not be enforced either.

A slab was not needed. Each slice is the array that it was received into, and a blend holds references to its inputs,
so eviction needs no protocol. Looking up 33 inputs is `map(dict.get, ...)` and one `bytes.join` of packed addresses.

## A cache that is too small

With LRU and half the working set, every sync would miss half of its inputs: about 13 MB of disk reads. But a node needs
only one of its three slices while all nodes are up. So the cache keeps *whole slice indexes*, as many as fit, and its
heartbeat says which. Coordinators then ask four nodes instead of one.

Five machines, 2,000 clients, float32, one run each: 207 syncs/s with a full cache, and 194 with `cache_bytes` at 57% of the
working set, at 3.21 model sizes instead of 2.80. `fedkin_cache_shortfall_bytes` names the cause.

## How long other slices stay

The first version kept a displaced upload for 5 s. At a few hundred syncs a second that is gigabytes of newly touched
memory, and the test that memory levels off failed. Half a second suffices for the rounds in progress, and a miss is a local
read. Under overload that was too short, and misses caused more overload, so the lifetime grows with the miss rate
([promise-check.md](promise-check.md)).

## After a restart

Loading starts before the node has a quorum, its own slice first. Standby slices wait while syncs queue.
