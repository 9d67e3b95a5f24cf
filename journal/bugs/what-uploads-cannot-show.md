# What uploads cannot show

The goal has two halves: distinct clients end within 10% of their error alone, and alike ones pool. No rule meets both for all fleets.

## Proof

Client i has the features X_i and the labels y_i. Take two fleets:

- D: the true coefficients are b + d_i, and the labels are exact.
- A: the true coefficients are b, and the labels have the noise X_i d_i.

In both, y_i = X_i (b + d_i). A client's upload is a function of its rows, its random seed and the models that it has received. By induction over the syncs, every rule sees the same uploads in both fleets, and serves the same model m_i.
The triangle inequality gives |m_i - b - d_i| + |m_i - b| >= |d_i|. With enough rows and passes, training alone makes the first term 0, and pooling n clients makes the second about |d_i| / sqrt(n). So:

1. A rule that is near "alone" in D has about n times the squared error of pooling in A, and the reverse.
2. A continuous shrinkage does not help. Halfway, it has the error |d_i| / 2 in both: unbounded against "alone" in D, and sqrt(n) / 2 times that of pooling in A. A goal of 10% needs a choice.
3. Nothing that a client derives from its rows helps in this pair: not the size, persistence or direction of updates, a row count, or even a held-out loss. Clients send none of the last two.

The construction works for any b, features and initial parameters. It covers these open cases, each of which is the D of an alike fleet:

| Distinct clients that | Equal alike clients that |
|---|---|
| share most of their model | have moderate label noise |
| have one common coefficient | have a weak model and much noise |
| start from pretrained parameters | start from their true model |
| share nothing, and are few | are few, and mostly noise |
| have correlated features | have those features, and mostly noise |
| are classifiers with permuted labels | have systematically wrong labels |

The proof is about the worst case. The noise X_i d_i is not independent between rows, so a rule could still do well on *typical* fleets. A held-out loss or the residual variance would show independent noise at once, but would be a new field of the API.
What a peer reproduces is also identifiable, since noise is independent between clients: [conflicting groups](conflicting-groups-stay-merged.md) use that.

## Is there evidence in typical fleets?

`experiments/weighting/regret.py` generates fleets of 2 to 300 clients: regressions, classifiers and stores, with groups, late starts, correlated features, four optimizers and three kinds of initial parameters.
On 550 of them I recorded 14 statistics of pooled runs, among them the kinship, the persistence and decay of updates, rates along two directions, the angle between a step and its response, and the agreement of first uploads.
Boosted trees then chose between pooling and training alone. The regret is the mean logarithm of the error over the better choice.

| Choice | Regret |
|---|---|
| Always pool | 0.233 |
| The isolation of the time | 0.163 |
| Trees, tested on other fleets of the same families | 0.084 |
| Trees, tested on a family that they had not seen | 0.156 |

The trees recognize families, and carry almost nothing over to a new one. I therefore kept the isolation, and did not replace it by one mechanism.

| Attempt | Result |
|---|---|
| Isolate networks whose updates grow beyond the first ones while their kinship is below 0.45 (built) | Unrelated labels fell from 2.42 to 1.64 times the best error. But 6 of 49 alike classifier fleets, and 16 of 49 with a warm-up, became over 10% worse than with pooling, by up to 4.4 times |
| Tell correlated features from groups by the products over triangles of first uploads (computed) | Large distinct fleets with correlated features had 1.43 to 1.60, and six noisy groups 1.54 |
| Require a minimum of agreement, not only significance (computed) | 40 classifiers with unrelated labels have a mean cosine of 0.02 to 0.03. Alike regressions with 20 rows and 500 features have about the same (derived) |

## The rule on held-out fleets

The regret here is the error over the lower of those alone and with 0.3.0: the geometric mean, and in brackets the largest, of 40 fleets per family. *Before* is commit 9cf71ff.
I developed the rule on the numbers below 1,000. A first version was worse than before on those from 1,000 (1.137), and I then changed one constant and capped the retained length, so these figures are not fully held out.

| Family | 0.3.0 | Before | After |
|---|---|---|---|
| `alike` | 1.000 (1.0) | 1.018 (1.2) | 1.021 (1.3) |
| `groups` | 1.009 (1.3) | 1.022 (1.5) | 1.021 (1.5) |
| `mixed` | 1.074 (4.3) | 1.071 (3.5) | 1.068 (3.5) |
| `independent` | 1.775 (7.7) | 1.070 (2.3) | 1.070 (2.3) |
| `related` | 1.362 (7.5) | 1.195 (4.5) | 1.197 (4.5) |
| `alike_labels` | 1.000 (1.0) | 1.004 (1.1) | 1.006 (1.1) |
| `conflicting_labels` | 1.054 (1.9) | 1.049 (2.2) | 0.981 (1.5) |
| `unique_labels` | 3.305 (23.4) | 2.320 (16.6) | 2.382 (16.4) |
| `stores` | 1.311 (2.1) | 1.276 (2.1) | 1.287 (2.1) |
| `alike_stores` | 1.000 (1.0) | 1.003 (1.1) | 1.002 (1.1) |
| `pretrained_labels` | 1.006 (1.2) | 1.005 (1.2) | 1.004 (1.2) |
| `unrelated_stores` | 1.197 (1.5) | 1.101 (1.4) | 1.104 (1.4) |
| `warm_up` | 1.000 (1.0) | 1.004 (1.1) | 1.000 (1.1) |
| All | 1.228 (23.4) | 1.131 (16.6) | 1.128 (16.4) |

Of the 520 fleets, 17 were over 10% worse than with 0.3.0 before, and 16 after. Against training alone the counts are 98 and 97, and 157 for 0.3.0.

On 260 untouched fleets, from the number 2,000, the regret is 1.250 for 0.3.0, 1.147 before and 1.146 after. So the overall gain is within noise. `conflicting_labels` (1.031 to 0.999) gains in every set,
and `unique_labels` (2.03 to 2.09) loses about 3% in both of these.

With `float32` and three seeds, `histories-sgd` has 0.4% more error, and no other fleet of `fedkin evaluate --fleet held-out` changes by 0.1%. Among 12,000 clients a selection took 85 to 127 µs instead of 80 to 89, in two runs each on a busy machine.

## One rule from the history of updates

The idea was to replace the kinship and the consensus by evidence over time. I recorded pooled runs of 646 fleets, and compared those where training alone is better with those where pooling is. The table has the 10% to 90% ranges.

| Statistic | `few_distinct` | `few_noisy` | `unique_labels` | `pretrained_labels` |
|---|---|---|---|---|
| Better choice | Alone | Pool | Alone | Pool |
| Cosine of an update with the undoing of the last blend | 0.77 to 1.00 | 0.48 to 1.00 | 0.70 to 0.99 | 0.35 to 0.96 |
| Cosine of consecutive updates | 0.73 to 1.00 | 0.43 to 1.00 | 0.72 to 1.00 | 0.34 to 1.00 |
| Own share of the loss | 0.18 to 0.80 | 0.15 to 0.80 | 0.25 to 0.67 | 0.06 to 0.59 |

The first two tell minibatches from full batches, and little else: a client's label noise is the same in each pass, so its training undoes a blend as persistently as a real difference does.
The third needs no loss. The sum of the products of updates and model steps is proportional to the loss that pooling has removed, and the squared update over twice the rate to what training alone would remove.
It does not depend on the scale of features, but label noise is loss too.

I built the first and the third as prototypes that alone begin an isolation, with thresholds from those runs, and ran them on 720 other fleets (`regret.py --first 4000`). A third prototype narrows the isolation instead.
Alone, a client that fits noise keeps growing, while a signal converges. So it ends an isolation for good if the upload's energy grows by 1.4 times while the isolation's duration doubles.

| Rule | Regret | Over 10% worse than 0.3.0 | Over 10% worse than alone |
|---|---|---|---|
| 0.3.0 | 1.210 | 0 | 225 |
| Kinship and consensus, at commit 6ea3d8a | 1.108 | 47 | 117 |
| Isolate if updates undo the blends with a cosine above 0.9 | 1.160 | 88 | 160 |
| Isolate if the own share of the loss is above 0.35 | 1.133 | 187 | 76 |
| Kinship and consensus, unless the upload keeps growing | 1.118 | 27 | 158 |

None was kept. The share of the loss is the best that I saw for distinct clients: `related` falls from 1.204 to 1.057, and `unique_labels` from 1.95 to 1.35. But 22 of 40 alike classifier fleets become worse than with 0.3.0, by up to 3.6 times.
The growth lowers `few_noisy` from 1.114 to 1.038, and raises `independent` from 1.113 to 1.280, probably because a signal in badly conditioned features also converges slowly.

## Why the isolation stays

It splits some alike fleets, which 0.3.0 did not. By the proof, any rule that separates a few distinct clients does. On 720 untouched fleets of 18 families (`regret.py --first 5000`), the error differs from that of 0.3.0 as follows.

| By a factor above | Fleets that are worse | Fleets that are better |
|---|---|---|
| 1.1 | 58 | 104 |
| 1.5 | 5 | 57 |
| 2 | 0 | 35 |
| 4 | 0 | 17 |

The largest loss is 1.8 times, and the largest gain 8.2 times. Two families have the same sizes, rows and optimizers, and differ in which side is right. In `few_noisy`, whose noise has 4 to 25 times the variance of the signal,
the regret rises from 1.004 to 1.105. In `few_distinct` it falls from 1.419 to 1.098. The error of a regression is its RMSE on new rows, which includes the label noise.
The squared error of the coefficients alone differs by more, in both directions.
