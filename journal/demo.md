# The demo's fleet and baselines

## Problem

The demo has two minutes on two cores to show a replicated cluster, a node failure and a gain over three
baselines. A gain is easy to fake, by a fleet built for the method or by weak baselines.

## The fleet

Store types differ in weekday pattern, price elasticity and promotion lift, per department. They also differ in
season, but with 3 to 7 weeks of history no method can learn that, and the local level absorbs it for all of them.
The forecaster is the one that stores run, with its recent-sales inputs. Those make local-only much stronger than
it would be with a model that had to learn each product's level, and the gain is accordingly about a tenth of the
error.

The fleet was changed once after seeing results: noise and store count were lowered (gamma shape 40 to 80, median
sales 25 to 50, 60 to 50 stores), for a shorter run. fedkin's lead over the best baseline was 1.1 points before and
1.0 after. The two smallest types, of 3 and 2 stores, merged with each other and lost to local-only. With
[longer training](fixed-point.md) only the smallest does. It stays in the fleet and in the printed table.

## The baselines

| Option | Why not |
|---|---|
| Same rounds, last model | Local-only overfits, so more rounds would widen the gain for free. |
| The tuning search of `fedkin evaluate` | It repeats FedAvg for each length of fine-tuning, which does not fit in the time. |
| Same rounds, best held-out checkpoint (chosen) | |

So the baselines may look at the test data and fine-tuning gets up to 8 more passes, while fedkin gets neither.

## A rule change that the demo caught

A new weighting rule that did well on the evaluation's fleets lost here: with 20 stores it reached 20.9%, against
20.6% for local-only and 19.2% for fine-tuned FedAvg, with only 60% of the weight on the right type. After 16
training steps the first uploads were too alike to tell the types apart. A first pass of 128 steps, with price and
promotion effects in the initial parameters, gave 17.9% against 19.5% and 19.2%. A test now runs that fleet.

## One schedule for clusters and evaluations

`fedkin simulate` first had its own random offline schedule. It now takes the evaluation's, and its training seeds
depend only on the store and the round. A cluster run with `--concurrency 1` then repeats an offline run, and a test
compares each store's error within 1%.

## BLAS threads

`make demo` from a fresh clone had not finished after 8 minutes and 31 minutes of CPU time on 32 cores with a load average
of 80. The tests never showed it, because tests/conftest.py limits OpenBLAS to one thread. The forecaster's local effects
are many small matrix products, and OpenBLAS's threads spin while they wait for one that the kernel has descheduled.
Scoring 20 stores took 15 to 21 s and 161 to 202 s of CPU with the default threads, and 0.4 to 0.6 s and 0.14 to 0.25 s with
one. Limiting XLA's threads too changed little. Every `fedkin` command now defaults to one BLAS thread.

## Parallel baselines

The demo took 103 s with compiled kernels, at 134% of a core: the baselines followed the cluster run in the same process. They do not depend
on it, so local-only and FedAvg now run in two worker processes meanwhile. That alone gave 58 s, with the same errors for the baselines. Both runs
had ten cores of a busy machine. JAX also compiles the training while the nodes start, which is 2.8 s of CPU and was not timed by itself.

I guessed that the first round recompiled for each store. It does not: its 256 steps for each store cost 10 s of CPU, against 0.5 s for a later round, and stay.
