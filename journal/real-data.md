# What real data says about the weights

## Problem

The weighting rule was developed on synthetic fleets, where the true groups are known. Two chains and one image
benchmark were to show whether it holds elsewhere. docs/forecasting.md has the final tables.

The forecaster and the rule were chosen on periods before the test periods. The test periods were seen in early
smoke runs, and in the baselines' curves before the rule was final; no default was changed because of them.

## Sales: the goal was missed at first

This section describes the first forecaster. [A later entry](fixed-point.md) found the cause of the drift, which is not the one guessed here.

The goal was to beat local-only and fine-tuned FedAvg with short and full histories, and not to get worse over 300
rounds. fedkin beats local-only in three of four settings, never beats fine-tuned FedAvg at 57 or 300 rounds, and
gets worse on both short histories.

| WAPE by round | 3 | 12 | 30 | 57 | 150 | 300 |
|---|---|---|---|---|---|---|
| Orange juice, 16 weeks: local-only | 51.25 | 51.84 | 53.27 | 55.54 | 59.07 | 59.36 |
| FedAvg | 50.26 | 50.72 | 51.18 | 51.42 | 51.76 | 51.73 |
| fedkin | 50.35 | 50.90 | 51.34 | 52.16 | 54.27 | 55.18 |
| Rossmann, full: local-only | 9.51 | 9.14 | 8.97 | 8.87 | 8.62 | 8.58 |
| FedAvg | 11.03 | 10.76 | 10.49 | 10.28 | 9.95 | 9.72 |
| fedkin | 9.93 | 9.48 | 9.29 | 9.17 | 8.89 | 8.72 |

- The two chains need opposite things. On orange juice any fine-tuning beyond one pass hurts, so the best model is
  the blandest. On Rossmann with 900 days each store is best nearly alone. fedkin lands between the extremes on
  both, much nearer the better one on Rossmann.
- A likely cause of the drift, not tested: a store's sampling error is the same in every pass, so in the parameters
  it looks like a real difference between stores. Only held-out sales can tell them apart, and they stay in the store.
- The forecaster's own inputs already personalize it. Level, weekday ratio and recent sales come from local data
  under any parameters, which leaves the weights little to add.
- A stronger pull toward the initial parameters was tried on validation periods. Three times the default gained 0.2
  points on both short histories, within the noise, and 7.5 times gained under 0.1. It was not adopted.

Not tried: a history that grows during the run, as it does in a real store, and all 1,115 Rossmann stores, which
would offer closer neighbors.

## Fashion-MNIST: tuning the baselines

Accuracy on seed 0. The first search used a JAX version of the task on one H200, for 100 rounds, with another
initialization; its grid was wrong for FedAMP. The second used the present PyTorch version on CPUs, for 60 rounds.

| Search | Method | Setting: accuracy |
|---|---|---|
| First | FedAMP (`relative_sigma`, `alpha_over_sigma`) | (1, 0.03): 90.15; (1, 0.3): 88.05; six settings with 4 to 64: 86.5 to 86.8 |
| First | HeurFedAMP (`sigma`, `self_weight`) | (3, 0.05): 87.52; (10, 0.05): 87.70; (10, 0.3): 90.70; (25, 0.05): 92.77 |
| First | Others | local-only 89.08; fine-tuned FedAvg 93.03; fedkin's starting rule 93.21 |
| Second | FedAMP | (0.5, 0.1): 89.09; (0.25, 1): 91.77; (0.12, 30): 91.90; (0.12, 1000): 92.15, found last and run on this seed only |
| Second | HeurFedAMP, `self_weight` 0.05 | 25: 91.54; 50: 91.50; 100: 91.22 |

A wrong sigma makes either baseline worse than local-only, sometimes only after 20 good rounds.
FedAMP's best setting is at the edge of what was searched. Fine-tuned FedAvg was within 0.2 of fedkin in both
searches, so it is the strongest baseline here too.

The manual's baselines are `fedamp:relative_sigma=0.12,alpha_over_sigma=30`, `heurfedamp:sigma=25,self_weight=0.05` and `fedavg_finetuned:pass_count=2`. The paper, whose network may differ and
whose split was reconstructed from secondary descriptions, reports 90.97, 91.37 and 89.73% for them. With the rule of 68d9c2a, fedkin's three seeds reach 92.57, 93.46 and 92.86%.
