# The kernels of the encoding `int8`

## Problem

A blend reads 33 uploads of 206 KB, spread over the nodes. With a quarter of the bytes, arithmetic is no longer hidden behind
memory: reading a 64-byte block takes 2 to 3.5 ns. The result must be the same on every CPU and for every slicing, and plain NumPy
must reproduce it. The client has 1 ms for encoding and decoding, with NumPy alone.

All times are from a shared AMD EPYC (Zen 5) virtual machine and vary by up to a factor of two with its load, so only figures
from one alternating run are compared. `python -m experiments.encoding.kernels` times the shipped code. "AVX2" is the same
machine with `NUMBA_CPU_NAME=haswell`.

## The blend

numba does not vectorize a loop that contains a loop over the inputs, so the float kernel writes out eleven inputs. Here
`compiled/vectors.py` gives numba a 64-lane vector type instead. A block is one vector, its 64 sums stay in registers while all inputs
are added, and it is rounded and stored at once. The two header bytes are computed like values and overwritten.

µs for 33 cold inputs of 41 KB, which is one node's share among five. Reading them and doing nothing took 48.

| Order of reads | Any address | All at one page offset |
|---|---|---|
| **All 33 inputs at once, prefetch 512 bytes ahead (shipped)** | **57** | 94 |
| The same, prefetch into L2 only | 69 | 75 |
| Prefetch runs of 16 lines of one input | 79 | 89 |
| Passes of 7 inputs over stored sums, prefetch 1 KB ahead | 62 | 73 |
| Passes of 11, prefetch 512 bytes ahead | 66 | 82 |
| Passes of 11, no prefetch (another run, shipped: 60) | 96 | |

- **Software prefetching decides.** Without it, 33 streams took 465 to 533 µs against 84 to 124. In the float kernel it had lost
  in every form, and I expected that again. There the hardware prefetcher has 11 streams to follow and time to spare.
- **Passes over stored sums** were my first design. They win only when all inputs share a page offset, and so the same L1 sets. That is the allocator's to avoid:
  with payloads at multiples of 2,048 bytes, the benchmark took 1.7 times as long as the read, and with an odd number of cache lines between them 1.0 to 1.15 times.
- **Fused multiply-add** is not reproducible in general. It is when the product is exact: weights have 17 bits and levels 7.
  Alone it gained 10 to 12% (448 to 396 µs for whole models), and 17 to 21% with AVX2 (654 to 545). The tests pass unchanged
  with `NUMBA_CPU_NAME=x86-64`, which has no fused instruction.
- **The first input takes the remainder of the weights,** so that they sum to exactly 2^17. Otherwise constant weights would scale a
  model by a constant factor in each sync, and 1e-5 compounds to 3% in 3,000 syncs. Equal uploads now blend to exactly their values.
- **16-bit integer multipliers** (`pmaddwd`) were not built. They would halve the arithmetic, but each block would need its largest exponent first,
  and multipliers that are shifted by the exponents no longer sum to a constant. With AVX-512 the kernel is within 12 to 25% of the read.
  With AVX2 it takes 1.5 times as long as the read, so up to 0.2 ms per sync remain there.

The exponent range of the format is what keeps every term of a sum normal and finite in float32. No flush-to-zero mode can change a bit,
and no upload can slow the kernel with subnormal numbers.

## The sketch and validation

The sketch applies the same linear map as in a float32 federation, so the two encodings choose the same neighbors up to rounding. A
block of 62 values does not align with the sketch's rotations of 512, so the values are split into *runs* once, each with a vector of signs that is
zero outside it. Validation reads one byte of each block. Together they take 60 µs.

For float32, validation was a pass of its own (23 µs beside 38 for the sketch). NaN or infinity saturates the sketch, so that pass now runs only after a
saturated sketch, or if some float tensor is not sketched.

## The client

Encoding takes 0.39 to 0.43 ms and decoding 0.15 to 0.16. Packing and validating float32 took 0.06. µs for 200,000 values:

| Step | First idea | Shipped |
|---|---|---|
| Largest magnitude of each block | `max(axis=1)` of floats: 330 | `np.maximum.reduceat` on their bits as integers: 81 |
| Adding the dither | To floats: 70 | In 16.16 fixed point: 46 |
| Clamping to ±127 | `np.minimum` on all: 112 | Only the blocks that need it: about 0 |
| Levels times steps | One multiplication with a cast: 146 | Cast, then multiply in place: 117 |

The dither is a random range of one table plus a random constant, which takes 9 µs.
