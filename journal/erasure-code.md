# A rotated erasure code

This entry describes the design up to release 0.2.0 (2098167). [grid.md](grid.md) says what replaced which part, and why.

## Problem

The blend runs on slices: node i blends bytes i/N to (i + 1)/N of every model ([blend-placement.md](blend-placement.md)). Durability
needs a code with k of about N/2 ([durability-rule.md](durability-rule.md)). An ordinary systematic code gives k nodes a raw k-th of the
upload and the others only parity. So only k nodes could blend, or each slice would have to be sent in addition to the fragments.

| Layout | Who holds raw data | Bytes sent to each node, N = 5 | N = 15 |
|---|---|---|---|
| Systematic code, blend on its k data nodes | 2 of 5 nodes, 7 of 15; they do all the blending | 0.50 x the model | 0.14 |
| Systematic code, plus a slice for each node | All, but in memory only: a restart decodes every upload | 0.70 | 0.21 |
| Rotated code | All, on disk too | 0.50 | 0.14 |

These are computed from the layouts and leave out the standby's copy.

## The layout

It is RAID 5's rotation. Each slice is cut into k pieces, and there are N stripes. Stripe s takes piece j from slice s + j, and its N - k
parity symbols go to the remaining nodes. Every node then holds one symbol of every stripe, so any k nodes recover everything, and its k
data symbols are exactly its own slice. A node that restarts fills its cache by reading the start of its own fragments.

With k = 1 the parity symbols are the other slices, and with k = N there are none, so neither calls the library.

## Cost

pyeclib's `isa_l_rs_cauchy` does the arithmetic. A Cauchy matrix is invertible for every set of k rows; the tests decode every subset up
to 9 nodes and random ones up to 31. Reed-Solomon treats each byte column alone, so all stripes can be laid side by side and encoded
in one call. pyeclib's 80-byte headers depend only on sizes and indexes. They are dropped and rebuilt for decoding, which keeps
the stored format free of the library's.

`experiments/storage/erasure_calls.py` at commit 2098167, µs per 800 KB, medians of 40 alternating rounds on a shared AMD EPYC virtual machine:

| N, k | Rotated, one call | One call per stripe, without gathering its input | Unrotated | Decode from k fragments |
|---|---|---|---|---|
| 5, 2 | 278 | 162 | 165 | 271 |
| 15, 7 | 508 | 317 | 213 | 898 |
| 31, 15 | 978 | 1,003 | 281 | 3,640 |

Rotation costs 0.1 ms per sync on five nodes and 0.3 ms on fifteen. The arithmetic is the small part; the rest is copies and NumPy calls.

The single call was expected to win clearly, and the library's overhead per call turned out small. What mattered was the gather. The first
version copied each of the N x k pieces with its own NumPy call. Two strided copies per row do the same:

| N | One copy per piece | Two per row |
|---|---|---|
| 5 | 357 | 251 |
| 15 | 791 | 518 |
| 31 | 1,653 | 944 |

Calls per stripe would need the slow gather again, since each stripe's pieces lie in k different slices.

Decoding cannot be batched, because every stripe has lost different symbols. It makes one call per stripe and is the price of the layout:
0.9 ms per upload on fifteen nodes. Only repair, reads of whole uploads, and the loss of two adjacent nodes pay it.

Not tried: calling ISA-L directly with pointers into the payload. It would remove all copies and release the GIL, and could save at most
1% of a sync's CPU. It would depend on the private file name of the library inside pyeclib's wheel.
