# The encoding `int8`

## Problem

With 800 KB per model the links limit a cluster before its cores do, and a store on a slow line waits for the same bytes. A first experiment
had shown that 8 bits cost no accuracy in 57 rounds. It had not tested thousands of syncs, updates below one step, or a model that is
rounded deterministically, as the audit requires. A store syncs about 3,000 times a month, so an error that accumulates matters more than one that does not.

`experiments/encoding/quantizers.py` simulates every design below. [encoding-kernels.md](encoding-kernels.md) covers speed.

## Short runs do not separate the 8-bit designs

`python -m experiments.encoding.quality --fleets types types-sgd subtle-types ring histories --encodings ...` at 3bb839e: change in
error against float32 in percent, for 57 rounds and three seeds. Each row changes one thing in a base of 62 values per block, power-of-two
steps and the golden-ratio dither described below. The control rounds to 20 bits, so its change is that of chance.

| Design | Mean of five fleets | Range | Bytes, of float32 |
|---|---|---|---|
| Control | 0.00 | -0.05 to +0.06 | |
| The base, with the product's code | -0.05 | -0.29 to +0.04 | 25.8% |
| Blocks of 30 | +0.02 | -0.10 to +0.08 | 26.7% |
| Blocks of 126 | +0.02 | -0.13 to +0.09 | 25.4% |
| Blocks of 254 | +0.04 | -0.07 to +0.08 | 25.2% |
| Exact steps: largest magnitude / 127 | 0.00 | -0.07 to +0.05 | |
| **Uploads rounded at random (shipped)** | +0.02 | -0.07 to +0.09 | 25.8% |
| Uploads with error feedback | +0.03 | -0.02 to +0.10 | |
| Uploads rounded to nearest | +0.04 | -0.03 to +0.10 | |
| Models rounded to nearest | +0.05 | +0.03 to +0.06 | |
| 4-bit uploads | +2.74 | +2.17 to +3.53 | 13.3% up |
| 4-bit uploads with error feedback | +2.81 | +2.02 to +3.85 | |
| 4-bit uploads with exact steps | +0.97 | +0.41 to +1.89 | |
| 4-bit uploads and models | +11.54 | +8.37 to +15.46 | 13.3% |

- **4-bit uploads are not free.** They had looked so with one seed. Even their best form misses 0.3% on all five fleets, and that form drifts (below).
- **Block size does not matter** to the error. Larger blocks save at most 2.4% of the bytes. 62 values and two header bytes are one cache line and one vector, slices can be cut
  at the same multiples of 64 as before, and a huge value harms fewer others. Blocks do not span tensors, whose scales differ.

## Long runs do

`python -m experiments.encoding.drift` makes 3,000 syncs without training. One value of each block moves at random, as a trained one does. The others
get no update, or updates of under 1/100 of a step. Errors are RMS, in percent of the block's largest value; the small updates total 20.

| Design | Alone, no update: error | Small updates: kept | error | Eight clients, no update: error | Small updates: kept | error |
|---|---|---|---|---|---|---|
| **Power-of-two steps, all rounding at random (shipped)** | 0.6 | 100% | 5.6 | 0.6 | 99% | 5.1 |
| Exact steps | 15.6 | 100% | 17.0 | 8.3 | 103% | 8.6 |
| Uploads rounded to nearest | 0.5 | 1% | 19.8 | 0.5 | 1% | 19.8 |
| Models rounded to nearest | 0.6 | 100% | 5.6 | 0.6 | 1% | 19.8 |
| Error feedback | 0.4 | 100% | 0.4 | 0.4 | 100% | 5.6 |
| Error feedback, exact steps | 0.2 | 100% | 0.2 | 0.2 | 102% | 6.1 |
| Error feedback, models rounded to nearest | 0.4 | 100% | 0.4 | 0.4 | 2% | 19.5 |
| Golden-ratio dither | 0.6 | 115% | 4.7 | 0.6 | 101% | 5.0 |
| 4-bit uploads | 10.5 | 95% | 24.4 | 10.4 | 96% | 24.2 |

- **Steps are powers of two.** An exact step uses all 255 levels, half a bit more on average. But it changes in every sync, so every value is rounded again, and
  one that nothing trains makes a random walk. Power-of-two grids are nested: an unchanged value is already on the next grid. The scale also fits in one byte.
- **The node must dither too.** One client's step of one level, times its weight of 1/8, rounds to nothing, and so does everybody's. No client-side method repairs that.
  The dither must follow from the lineage, be computable from one slice, and differ between syncs even if the weights do not. So it is a hash of the
  position and the weights, shifted by a 7-bit nonce that each upload carries in every block.
- **Error feedback lost.** It is 14 times as exact for a client that is alone, and no better for one with neighbors, since it cannot see the model's rounding. It showed no gain in
  forecast error. It needs a residual on disk that changes atomically with the outbox, and an upload then depends on earlier ones: the residual
  of one huge value would spoil the next upload.
- **The golden-ratio dither was a wrong guess,** and was shipped for ten minutes. Advancing each value's dither by 0.618 per sync is stateless, and with a constant step
  it keeps the sum of small updates within two steps, like error feedback. Its test had a constant step. When the step doubles, a value that has just moved up is rounded with a
  dither that is correlated with the one that moved it, and 15% too much arrives.

The seed is the client id and its last acknowledged sequence plus one. That number is constant while an outcome is unknown, so a caller that repeats its parameters repeats
the bytes, and the outbox recognizes a retry by its digest as before.

## Other decisions

- **Variances.** As a difference from an initial 1, a variance of 1e-6 has no correct digit and can become negative. Running statistics are recognized by name, as the sketch already
  does, and travel exactly. For every other tensor, a flag in each block says that it has no negative value, and the decoder clamps. The blend keeps the flag if all inputs have it.
- **16-bit floats** are rounded off the grid when they are decoded, and would walk at random. The encoder keeps the nearest level wherever that decodes to the caller's value.
- **The tensor of blocks is named after the initial digest.** A test moved a state directory to a cluster with other initial parameters, and the upload was accepted and meant something else. Now
  the node refuses it, whoever wrote the client.
- **Version 0 is not encoded.** Clients need it as the base, so the first download has the full size: 107 s over 64 kbit/s.
- **Clients of 0.1.0** send no version. Their uploads fail on size or tensor names, and the error says to upgrade. For reads, requiring an opt-in header would
  burden every curl user. That library is recognizable by sending no `Accept`, `Accept-Encoding` or `User-Agent`, and only such requests are refused.
- **Copies.** Two clients with equal parameters now upload different bytes. The weighting rule of 0.1.0 looked for a distance of exactly 0, and the fleet `faults-copy`
  lost 0.44%, or 0.40% with 20 bits. The present rule does not depend on it: +0.03%.
- **64 kbit/s failed at first.** Buffers hide the progress of a body, and the client assumed 256 kbit/s, so it restarted a 26 s upload after 16 s, eight times.
  Through a throttling proxy with large buffers, one of four first downloads at 64 kbit/s was cut off by the node, probably as a client that reads nothing for 30 s. With the kernel shaping the link it succeeded.

## The target of 0.3%

[docs/encoding.md](../docs/encoding.md) has the figures. They are within it except for `small-fleet` after 3,000 syncs. There the 20 stores regroup by chance, and one seed's error
moves by 1 to 2% between tests. Over ten seeds and the last ten of twenty tests, `int8` was 0.53% worse than float32 and the 20-bit control 0.15%. One seed accounts for all of that
difference (+5.0%); the median seed was +0.16% for `int8` and +0.18% for the control. So a real cost of this size is neither shown nor excluded.

## Commits of the published figures

The 38 synthetic fleets in docs/encoding.md ran with the rule of 68d9c2a. The real chains and the runs of 3,000 syncs ran at 5f5e067,
before the last changes to the weighting rule and the forecaster, and were not repeated.

Fashion-MNIST ran only at 59754ba, with the rule of 0.1.0: after 42 syncs `int8` changed an error of 7.18% by -0.37%
(`python -m experiments.encoding.quality --fleets fashion --seeds 0 1 2 --rounds 60`).

## Accuracy in development versions

The change in held-out error against `float32`, over three seeds.
The table is from [development versions](#commits-of-the-published-figures) with earlier rules: its first row from before 0.3.0, and the rest from before 0.2.0.

| Data | Syncs per store | Change | `python -m experiments.encoding.quality` with |
|---|---|---|---|
| 38 synthetic fleets | 40 | -0.12 to +0.24% | |
| Four real chains | 40 | -0.02 to +0.01% | `--fleets FILE --stores 30` |
| Orange juice | 3,000 | -0.03% | `--fleets FILE --stores 6 --rounds 4286` |
| Two synthetic fleets | 3,000 | +0.21% and +0.39% | `--fleets types-few-steps small-fleet --rounds 4286` |

With ten seeds, `small-fleet` changes by +0.54%, and by chance alone by +0.37% (`--encodings control`).
