# Server CPU per sync

## Problem

The estimate from separately measured parts was 5.1 ms of CPU per sync on five nodes. The first measurement was
25 ms (1,000 clients, 200,000 parameters, loopback, saturation, one 8-core virtual machine).

## The estimate was for other hardware

The first guess was an algorithmic mistake. The profile is flat instead: no Python function above 3%.

| Share of a node's CPU | | Of which |
|---|---|---|
| Kernel | 43% | clearing new pages 11, context switches and wake-ups 11, socket copies 5 |
| Interpreter | 28% | spread over everything |
| Blend | 10% | waiting for memory |
| libc | 8% | copies and malloc |
| NumPy, BLAKE3, Granian, ISA-L, the rest | 11% | |

The test machines are virtual machines that share memory bandwidth and caches with others. One core read memory at
3.3 to 10 GB/s where the estimate assumed 20. Handing a job to a thread cost about 100 microseconds, `statvfs` the
same, and the first touch of new memory 0.7 to 4 ms for each MB. A tuned Flower server that stores, hashes and
replicates nothing costs about 12 ms on them.

The corrected roofline for these machines, estimated from the shares in the same profiles:

| Unavoidable work for each sync | One node | Five nodes |
|---|---|---|
| Read 29 to 33 inputs of 0.8 MB for the blend | 2.3 ms | 2.3 ms |
| Socket copies and their page allocation: 1.6 MB, or 4.3 MB with both ends | 0.5 | 3.5 |
| Hash the upload and the model, check, sketch | 0.7 | 0.7 |
| Encode, checksum, write and sync | 0.3 | 1.4 |
| etcd | 0 | 1.0 |
| **Sum** | **3.8** | **8.9** |

So a quarter of Flower's cost on one node (3 ms) and a half on five (6 ms) are below the roofline here. Flower's
rounds are synchronous, so it blends all clients block by block and reads each upload from memory once. A server
that answers each client at once reads 33.

## What was tried

Five nodes, 400 concurrent clients, one run each on a quiet 8-core machine. Each row adds to the one above.

| Change | ms per sync | Syncs/s | Kept |
|---|---|---|---|
| Start | 26.8 | 196 | |
| 8 syncs at once on each node instead of 24, later re-encoding | 25.9 | 200 | yes, as 12 |
| Admit waiting syncs in batches, one socket write for each loop iteration | 24.2 | 207 | yes |
| Huge pages for malloc | 22.4 | 223 | yes |
| Python's small objects on malloc too | 21.6 | 235 | no |

The last row was a wrong conclusion from a small fleet. With 12,000 clients the heap holds 24,000 slices, and malloc's
own functions rose to 8% of the event loop.

Then each change alone against the result, three interleaved runs on a 32-core machine with a load average of 50:

| Change | ms per sync | Kept |
|---|---|---|
| None | 26.3, 26.8, 29.3 | |
| Validate, hash and sketch on the event loop instead of a thread | 24.1, 26.3, 27.7 | yes |
| The coordinator blends its standby slice too | 23.9, 28.2, 28.3 | yes, for its bytes: 3.41 model sizes instead of 3.61 |
| Run all blends of a loop iteration together | 26.7, 27.8, 28.0 | no |
| 32 syncs at once | 27.8, 29.0, 29.7 | no |
| Fewer garbage collections, Python's own small-object allocator | 26.5, 27.3, 28.0 | the allocator only |
| One node, no change | 12.3, 13.5, 13.8 | |
| One node, no threads for kernels, 32 at once, fewer collections | 9.5, 10.0, 10.3 | in part |

Only the one-node result is outside the noise. Validation releases the GIL three times for 0.2 ms of work each, and
each time another thread must be woken. It now stays on the event loop below 1.25 MiB. The one-node blend is one long
call and stays on a thread.

## What is left

Every node handles every sync, as the any-minority rule requires, and its interpreter work for that does not shrink with
its slice. One event loop for each node therefore limited the whole cluster, whatever its size. With models of 1,000 parameters
a sync on five nodes still costs 6.7 ms, which is as much as Flower needs for a full-size one.

[Worker processes](worker-processes.md) raised the throughput, and the CPU time with it. The byte counts above predate the third
copy of each slice on five nodes, which raised 3.41 model sizes to 4.01.
