# Alike clients with little data were isolated

**Found by** an independent tester (a model) who retested the weights. No release had it: it came with the fixes for [distinct clients](distinct-clients-stay-averaged.md)
and [normalization gains](normalization-gains-disable-shrinkage-limit.md).

**Symptom.** 60 identical regressions with 20 rows and 500 features had a squared error of 0.96, as alone, instead of 0.195. With 100 rows, 100 features and label noise 3 it was 26 instead of 0.30.

## Causes

1. The kinship of alike clients is about rows / features, or signal / (signal + noise). It is lowest where pooling helps most, and its threshold ignored how many clients agree.
2. Clients whose initial parameters are already good share no change at all.
3. In a federation of zeros, an upload that shared under a fifth with its first neighbors counted as a separately trained network, whose blends are limited to a tenth. That also caught these linear models.

## Fix

1. A profile keeps its first upload's sketch, with three values for each element. It contains no blend, so the products of such pairs have the mean 0 for unrelated clients. `attention/consensus.py` sums
   them over up to 128 clients. From 2.5 standard deviations nobody is isolated, and from 3 an isolation ends. Clients with a kinship above 0.6 are left out, so that one alike group does not decide for distinct
   clients. The part along the initial parameters is subtracted, since all clients cancel random ones. A profile of an earlier release uses its latest unblended upload.
2. A client is isolated only if its squared change exceeds the initial parameters' squared norm times the number of candidates, at most 16. No evidence tells pretrained alike clients from pretrained distinct ones.
   Wrong isolation cost up to 67 times the error, while wrong pooling returns about the pretrained model, as in 0.3.0.
3. Zeros count as untraceable only in a model with at least two matrices. Any other can train from zeros.

## Measurements

480 generated fleets of 2 to 80 clients, with 30 to 700 features, full batches, SGD or Adam, and 50 rounds. I chose the constants on 844 other fleets, but added cause 3 and the variance for small fleets
with these in view. The figures are geometric means of the error (squared, or the error rate) over that of 0.3.0.

| Fleets | Count | Before | After | Above 1.1 before | After |
|---|---|---|---|---|---|
| Alike, few rows, from 20 clients | 21 | 2.83 | 1.00 | 14 | 0 |
| Alike, few rows, fewer clients | 39 | 1.32 | 1.04 | 20 | 5 |
| Alike, noisy labels, from 20 clients | 24 | 10.8 | 1.12 | 19 | 1 |
| Alike, noisy labels, 8 or 12 clients | 11 | 4.23 | 1.53 | 7 | 2 |
| Alike, noisy labels, 2 to 5 clients | 25 | 2.78 | 2.53 | 19 | 17 |
| Alike, pretrained, from 20 clients | 21 | 3.95 | 1.00 | 10 | 0 |
| Alike, pretrained, fewer clients | 39 | 4.16 | 1.26 | 32 | 10 |
| 2 to 6 groups with little data | 60 | 1.84 | 1.25 | 35 | 15 |
| Alike classifiers with 15 to 60 rows | 60 | 1.15 | 1.00 | 18 | 1 |
| Independent regressions | 60 | 0.05 | 0.05 | 0 | 0 |
| The same, from small random parameters | 60 | 0.10 | 0.11 | 0 | 1 |
| Classifiers with unrelated labels | 60 | 0.29 | 0.59 | 0 | 0 |

**Cost.** Classifiers with unrelated labels lose about half of what isolation had gained, since they agree on features and keep their random initial parameters. Distinct clients with pretrained parameters, or with a small
but significant common part, stay averaged as in 0.3.0. A profile has 144 more bytes. Each sync of an isolated client compares up to 8,128 pairs of 128 bytes (not timed).

## Tried and dropped

| Attempt | Result |
|---|---|
| The mean cosine of the current unblended uploads, which needs no state | Its bias from the horizon is as large as the signal. Times the fleet size, alike fleets had from -0.1 and distinct ones up to 1.9 |
| Whether an update undoes the last blend | Not run: noisy alike clients do that too |
| A threshold of 2 deviations | Alike fleets gained about 5%, but 3 instead of 1 of 57 independent fleets stayed averaged, at about 20 times the error |
| A change of once the initial norm | Noisy pretrained fleets of 8 or more kept 3.3 times their error without isolation, instead of 1.2 |

**Wrong guess.** I compared with the same code without isolation, and took equal errors for a complete fix. The tester's bound from 0.3.0 then showed cause 3: 3.98 instead of 0.35, with nobody isolated.

A second tester (a model) found cause 3 independently, before its fix: 40 clients that started from zeros had 4.65, and now have 0.41, as in 0.3.0. That tester also found three gaps in the consensus:
[opposed groups](groups-without-fleet-consensus-isolated.md), [untrained first uploads](untrained-first-upload-isolates-fleet.md) and [partly trained parameters](partly-trained-initial-parameters-isolate-fleet.md).
The measurements above precede their fixes.

## Still open

- Two to five alike clients whose uploads are mostly noise, many small groups of such clients, and rarely a larger fleet agree no more than chance. They train alone, at up to 17 times the squared error of 0.3.0.
  [The isolation stays](what-uploads-cannot-show.md#why-the-isolation-stays), since the bug that it fixes is the larger one.
- The distinct clients under Cost.

**Tests.** `tests/attention/test_consensus.py`. The open cases are in `tests/known_issues/test_weights.py`.

**Since 0.5.0** these cases have ordinary tests; see [pooling when in doubt](../pooling-in-doubt.md#known-issues-of-040).
