# The blend kernel

## Problem

A model is the weighted sum of up to 33 uploads. With 200,000 float32 parameters that reads 26 MB, spread over the nodes: 33
slices of 160 KB on each of five, or of 53 KB on each of fifteen. The slices come from gigabytes of cache, so none is in a CPU cache.
The roofline is one core's memory bandwidth.

Models are not stored. A read recomputes the model and must get the same digest, on any node and with any slicing. So each element is
summed in float64, in lineage order, without fused multiply-add. That leaves only the order in which memory is visited to optimize.

## Measurements

`experiments/storage/blend_kernels.py`, µs for 33 cold inputs, median of three runs on an otherwise idle AMD EPYC (Zen 5) virtual
machine. A *stream* is an input that is read in the same pass over a block of accumulators.

| Kernel | 53 KB | 160 KB | 800 KB |
|---|---|---|---|
| NumPy, float64 | 699 | 2,031 | 6,971 |
| numba, 1 stream | 202 | 565 | 2,835 |
| 4 streams (the first version) | 132 | 355 | 1,609 |
| 8 streams | 117 | 333 | 1,617 |
| **11 streams (shipped)** | **108** | **306** | **1,516** |
| 17 streams | 111 | 359 | 1,686 |
| 8 streams, float32 accumulators | 106 | 319 | 1,497 |
| Explicit vectors, 11 streams, prefetch 1 KB ahead | 159 | 435 | 2,098 |
| The same with `prefetchnta` | 169 | 487 | 2,151 |
| Explicit vectors, all 33 streams, prefetch 256 bytes ahead | 276 | 873 | 4,019 |
| *Roofline: read the same bytes and do nothing* | *106* | *316* | *1,386* |
| `blend_range` as a whole, from cold Python | 197 | 435 | 1,772 |

The kernel is at the roofline on slices and within 10% of it on whole models. One core read 17 to 19 GB/s here, and 9 to 10 GB/s
while other programs kept the machine busy. The blend therefore costs 1.5 to 3 ms per sync however it is written.

## What each idea gained

- **More streams.** One core keeps too few cache misses in flight on a single stream. Going from 1 to 4 saved 37%, and from 4 to 11
  another 14% (18% on the busy machine). Eleven divides 33. A last pass with fewer inputs repeats one input at weight 0, which changes no bit.
- **float32 accumulators** were expected to be much faster. They gain nothing on an idle machine, because the kernel waits for memory:
  on cached inputs it runs at 59 GB/s. On the busy machine they saved up to a third. Exact reproduction is worth more.
- **Software prefetching** lost in every form. The hardware prefetcher already follows 11 sequential streams.
- **`prefetchnta`** was meant to protect the interpreter's working set from the 5 MB that pass through the cache. The script times a
  piece of Python after each kernel. After 160 KB slices it took 296 µs with no kernel, 313 after the shipped one and 327 after
  `prefetchnta`. There was little to protect, and the kernel got 59% slower.
- **A loop over a tuple of inputs** would have been shorter than eleven written-out lines. LLVM did not vectorize it: 101 µs against 39 on cached inputs.
- **Block size** hardly matters from 4,096 elements up. 512 cost about 30% more.

## Python's share

numba cannot take a list of arrays cheaply, and a tuple would compile once per length. So the wrapper passes an array of addresses,
after checking each input's length and contiguity. A call costs 11 µs when repeated, and about 100 µs when the interpreter and the
33 array objects are cold. On five nodes that is 0.5 ms per sync, and it grows with the node count.

numba has no 16-bit floats on the CPU. They are read through a table of all 65,536 values, so one kernel serves all four types.
Results are clamped to the finite range, since rounded weights can sum to slightly more than 1.
