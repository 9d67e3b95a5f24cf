# The offline evaluation

## Speed decided the method

A client trains from the last model that it received, which no sync of the current round changes. So a round's training can be
batched with `jax.vmap` while its syncs stay sequential, with the same result as one store at a time. With models of 300 to 900
parameters, 160 stores and 57 rounds take about 1 s for a baseline. That allowed about 250 variants of the rule, each on a dozen
fleets, in an hour.

## Choices that favor the baselines

- FedAvg is synchronous: every online client starts a round from the current global model. A fedkin client starts from the model
  of its last sync, on average 1.4 rounds old, so FedAvg takes more effective steps. That is how FedAvg is deployed, so I
  kept it. It is why FedAvg beats even the oracle on `alike`, and fine-tuned FedAvg beats it on `outages`.
- Baselines are tuned on the held-out error of a reported seed. Local-only gets its best number of passes.
- FedAMP, HeurFedAMP and FedAGHN see all pairs and exact parameters, and FedAGHN weighs each tensor separately.

The oracle is a Gaussian kernel on the generator's true coefficients, with a tuned bandwidth. It ignores the age of uploads, so
a rule that prefers fresh ones can beat it, and "gap closed" can exceed 100%.

## A mistake: the baselines were first tuned too coarsely

The first full table had FedAMP at 0.553 on a fleet with five types, and at 0.481 on the same fleet with noisy clients added. Noise
cannot help that much, so I ran a full grid:

| Relative sigma | alpha / sigma = 0.3 | 3 | 30 | 1000 |
|---|---|---|---|---|
| 0.12 | 0.840 | 0.841 | 0.841 | 0.828 |
| 0.18 | 0.839 | 0.838 | 0.823 | **0.437** |
| 0.25 | 0.838 | 0.823 | 0.444 | 0.441 |
| 0.35 | 0.831 | 0.494 | 0.494 | 0.494 |
| 0.5 | 0.566 | 0.552 | 0.552 | 0.552 |

The grid had ended at alpha / sigma = 10, with steps of 2 in sigma. FedAMP is good only within a factor of 1.5 in sigma, and only
where its published self weight would be negative. HeurFedAMP is as narrow: 0.549, 0.448 and 0.485 at sigma 25, 35 and 50. The grids now
step by 1.26 and 1.19. This removed most of the lead that I would otherwise have reported.

## What was held out

The rule was developed on seeds 0 and 100 of the fleets in the set `tuning`, on small least-squares fleets, on the demo fleet, and on
the real sales without their test periods. Seeds 1 to 3, the set `held-out` and the `deep` architecture were run with this rule
only after its constants were fixed, apart from a six-round smoke test. Three small fixes followed, all prompted by tests and none by
these results. The learning rates of all architectures were
chosen before, on one fleet, by the oracle's error.

[A second tuning](cliques.md) used seeds 0, 200 and 300, seeds 100 to 115, and the fleets `small-fleet` and `histories-many-steps`, which moved to the
set `tuning`. `small-fleet-sgd` and `histories-factorized` replaced them, and were first run after the constants were fixed.
