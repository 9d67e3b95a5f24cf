# The weighting rule

This entry, [self-weight.md](self-weight.md) and [cliques.md](cliques.md) describe the rule of release 0.1.0. [One objective](one-objective.md) replaced it.

## Problem

The first rule was FedAMP's kernel with a bandwidth per pair: weight = exp(-3 max(0, d / sqrt(r_i r_j) - 1)),
where d is the squared distance of two sketches and r a client's distance to its third neighbor. It is within
0.013 of the oracle's RMSE on fixed types. It fails when a store is not yet where it belongs: a store that
changed its type ended 0.234 above the oracle and a new store 0.143, and at their fifth sync 0% and 22% of them had
most of their neighbor weight on the right type.

The cause showed in the geometry. In a trained fleet, the squared distance between two types is 10 to 40 times
the squared norm of one update, and a training pass covers only 6 to 12% of that distance. After a change, the old
neighbors therefore stay nearest, and every blend undoes the pass. Any rule that ranks by distance alone has this
fixed point.

## Decision

Choose the weights that minimize an estimate of the blend's squared error: a quadratic program over the simplex, on
sketches. Its bias term is the distance between the blend and the client's upload, so an update that goes 10% of the
way to another type moves 10% of the weight there, and the move accumulates. With nothing else changed, changed
stores went from 0.234 to 0.003 above the oracle and new stores from 0.143 to 0.008.

The program alone fits each client's own noise and closes cliques. The rest of this entry is about the terms that
prevent this. The self weight has [its own entry](self-weight.md), and so have [two later terms and the present constants](cliques.md).

## How to read the numbers

All are 1000 x (RMSE - the tuned oracle's RMSE), so lower is better and a negative number beats the oracle. The gap
between the best simple baseline and the oracle is about 100 (14 on `subtle-types`, 36 on `individual`, 180 to 230 on the
tiny least-squares fleets). Unless a line says otherwise, it is one run on seed 0 of the rule as it stood then. Runs
are chaotic: a rounding difference moves a fleet by 1 or 2 and a subgroup of four stores by 30.

## What each part of the final rule gains

`python -m experiments.weighting.ablations` turns off one part at a time. A second number is the named subgroup.

| variant | types / unique | subtle-types | ring | changes / changed | newcomers / new | histories / short history | histories-many-steps / short history | small-fleet | departments | tiny-types / unique | tiny-ring |
|---|---|---|---|---|---|---|---|---|---|---|---|
| default | 0 / 44 | 5 | -3 | -5 / -3 | -0 / 1 | 3 / 16 | 0 / 21 | -7 | -4 | 19 / -21 | 33 |
| no denoising | 9 / 35 | 13 | 3 | 6 / 7 | 13 / 15 | 3 / 12 | 7 / 37 | 4 | 4 | 48 / -21 | 41 |
| no reciprocity penalty | -2 / 44 | 3 | -2 | -5 / -4 | -0 / 2 | 9 / 34 | 16 / 82 | -5 | -5 | 19 / -21 | 31 |
| no fusion | -1 / 37 | 4 | -4 | -5 / -5 | -1 / 1 | 3 / 18 | 5 / 41 | -4 | -5 | 28 / -1 | 39 |
| no low noise penalty | 0 / 34 | 5 | -3 | -4 / -4 | -0 / 1 | 0 / 12 | 26 / 111 | -7 | -4 | 19 / -22 | 31 |
| no distance penalty | 3 / 38 | 6 | -4 | -2 / -1 | 2 / 4 | 1 / 6 | -1 / 18 | -7 | -2 | 22 / -21 | 34 |
| no overfit penalty | -0 / 47 | 6 | 7 | -1 / -1 | 3 / 4 | 41 / 97 | 58 / 145 | -3 | 2 | 60 / -17 | 75 |
| no staleness discount | 6 / 45 | 7 | 2 | -1 / -1 | 1 / 2 | 4 / 11 | 5 / 35 | -7 | -4 | 18 / -21 | 32 |
| no extrapolation | 9 / 61 | 10 | -2 | -5 / -4 | 1 / 1 | 1 / 6 | -1 / 20 | 105 | 5 | 15 / -20 | 33 |
| no amplified projections | 0 / 40 | 5 | -3 | -4 / 7 | -0 / 1 | 2 / 11 | 15 / 80 | -7 | -4 | 18 / -21 | 33 |
| no aligned candidates | 1 / 59 | 5 | -3 | 1 / 52 | -1 / 1 | 5 / 24 | 33 / 135 | -7 | -5 | 19 / -21 | 34 |
| no deviation test | 3 / 89 | 5 | -3 | -5 / -4 | -0 / 1 | 3 / 16 | 0 / 22 | -5 | -4 | 19 / -21 | 32 |
| no outlier test | 0 / 44 | 5 | -4 | -5 / -3 | -0 / 1 | 4 / 17 | 0 / 21 | -7 | -4 | 14 / 100 | 26 |
| strict distance order | 2 / 33 | 10 | -1 | -3 / -2 | 1 / 2 | 1 / 4 | -2 / 13 | -4 | -4 | 18 / -20 | 34 |
| 8 neighbors | 11 / 55 | 21 | 12 | 6 / 6 | 14 / 16 | 50 / 129 | 77 / 226 | 5 | 8 | 31 / -21 | 42 |
| per tensor | 7 / 4 | 12 | 7 | 2 / 5 | 9 / 10 | 21 / 64 | 30 / 96 | -16 | 3 | 19 / -21 | 33 |
| distance kernel | 14 / 121 | 10 | 14 | 29 / 238 | 23 / 144 | 1 / 14 | 76 / 221 | 6 | 5 | 36 / -22 | 54 |
| fedamp setting | 277 / 133 | 321 | 253 | 262 / 265 | 368 / 399 | 180 / 226 | 258 / 364 | 301 | 382 | 88 / -0 | 77 |
| fedaghn setting | 33 / 43 | 16 | 27 | 47 / 164 | 44 / 107 | 43 / 65 | 133 / 218 | 101 | 37 | 316 / 577 | 126 |

- Most parts are worth a few points alone, because they cover for each other. The reciprocity penalty even costs 2 on `types` and
  `subtle-types`; it is there for short histories and long runs. The outlier test costs the tiny fleets 5 to 7 and keeps their lone stores from
  doing worse than local training.
- Attention per tensor is worse on all large fleets, also on `departments`: each tensor has less evidence than the whole. Stores that are alike in
  half of their items are served by a blend of several types. So the server keeps one weight per input.
- The `fedamp` and `fedaghn` rows are the server's selectable rules at their default parameters, untuned.

## Tried on the distance kernel first

| Change | Result |
|---|---|
| Sharpness 1 or 6 instead of 3 | `types` 13 became 36 and 9, but at 6 the short histories went from 16 to 165. No sharpness wins everywhere. |
| Staleness discount (1 + age)^-3 | `ring` 15 to 1, `outages` -8 to -22. With the age of the upload instead of the age of the model it was trained from: 8 and -16. Kept, with the second kind of age. Changed stores stayed at 225. |
| Exploration: a random 32 of the near candidates | Mean over 12 fleets 10 to 44. Changed stores improved (234 to 84), and everyone else paid for it. |
| Exploration: the freshest 32 of the near candidates | Mean 10 to 26, although `alike` went from 4 to -13. Freshness needs a test of who is equivalent, which the kernel lacks. |

Random exploration fails because a leak is amplified: if a pass closes a tenth of the distance to the store's own
optimum, a weight of 1% on a wrong type becomes a bias of 10%.

## Building the program

**Ridge.** The variance term is a ridge on the weights. At 1, its value in the true risk, short histories were at 120;
at 3, 18; at 10, changed stores were back at 160 and rare types at 140. It was then set to 1.4, plus a part that grows with
the number of candidates and with the inverse dimension of the updates. Those two decide how much of its own noise a
client can fit. The second part took the tiny ring from 48 to 23. Scaling it by the number of *near* candidates
seemed more exact and was unstable (a 50-parameter fleet went from 24 to 107), since a clique shrinks its own count.

**Denoising and reciprocity.** I expected a gain from fitting the upload with the neighbors' cloud models, which are free of
most noise, and blending their uploads. It first made everything far worse: mean 38 with half of the residual removed,
69 with three quarters. A neighbor's cloud model contains my upload, so it matches my noise, so I choose it, and it
chooses me. Stein's risk estimate has a term for that covariance. A penalty on the share that the candidate gave to me
made the denoised form the best so far (3.6 to -2.6 at half denoising). Tracking the share through all hops gave -0.3
and needs a vector per client, so only the direct share is stored.

**Evidence from updates.** A fixed extrapolation, aiming at upload + 0.5 updates, helps a little everywhere and cannot
be raised far, because it also amplifies noise. The cosine between a changed store's update and the direction to its
new type is 0.19 (0.14 to 0.26), against 0.07 at the 90th percentile for settled stores: a usable test. Stores adapted at
their fifth sync, and the cost on the tiny ring, where one pass converges and any amplification overshoots:

| Amplification of the part of the cosine above a threshold | Adapted | Tiny ring |
|---|---|---|
| none | 19% | 61 |
| x5, threshold 0.08 | 88% | 128 |
| x5, threshold 0.04 | 100% | 171 |
| x2, growing 2.5 times per sync while the updates agree, threshold 0.05 | 94% | 71 |
| x10, threshold 1.5 standard deviations of the cosine with other clients' residuals | 94% | 64 |

The last two are combined. The other clients' residuals are a free sample of chance alignment, so the threshold
adapts to the dimension of the model.

**Larger weights for nearer clients.** The program does not promise that. An isotonic fit of the weights against distance
does, and cost 1.4 in the mean and 77 for changed stores, whose new neighbors are the farthest ones. Two exemptions
remove most of that: distances within a factor of 1.5 may come in any order, and candidates that the update points to
keep their share. Counting those as *nearer* instead was a bug: the fit then lifted a far client's share from 0 to 0.3.

**Adaptive k** needs no mechanism. The solution is sparse, from 1 neighbor for a pair of stores to the limit. Among six
identically distributed clients it sometimes left one out, which is harmless and surprising, so the six nearest now keep a small share.

**Copies.** Sixteen clients that copied one store's uploads cost that store 330: they were its nearest neighbors, so it
trained alone. An upload that equals another is now marked and skipped, unless most uploads are like that. The largest
loss of any store is 5. Copies with added noise are not recognized.

## Tried and dropped

| Idea | Result |
|---|---|
| A running mean of the updates as the query | Mean 1.9 to 0.0, but adaptation 94% to 56%, and 512 more bytes per profile. |
| A bonus for candidates whose residual correlates with my update | Mean -3.9 to -4.1: nothing. |
| A log penalty on the distance between cloud models | `subtle-types` 8 to 4, but `ring` -1 to 5 and short histories 75 to 122. |
| Square root of the distance penalty | Changed stores 45 to 24, tiny types 41 to 61. |
| Capping a client's noise at half its nearest distance | Mean -11 to 7: ordinary clients became outliers. |
| FedAGHN's learned self weight and sharpness | See the `fedaghn` column in docs/quality.md. The update that stands in for the gradient is computed on the data that the upload has already fitted, which should bias it toward the own upload. Tuning chose the published, tiny learning rate over larger and negative ones on the three fleets I looked at. |

## Wrong guesses

- I tuned on neural fleets for 20 minutes before adding least-squares fleets with 10 to 50 parameters. The rule then closed
  only 70% of their gap, and lone stores did worse than training alone.
- Uploads without any training (a group center plus noise) found two bugs that no trained fleet showed: the isotonic one
  above, and that an update which only undoes the noise of the last model points to every client.
- A property test with low noise and slow training found that a changed store looked like an outlier on its way.
