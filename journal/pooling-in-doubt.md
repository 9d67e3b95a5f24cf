# Pooling when in doubt

**Problem.** In 0.4.0, four clients with 20 rows gave 16 alike ones with 2,000 no weight, and noise on uploads merged unrelated groups.
A client's bias was measured from its own noisy upload but divided by its neighbors' noise, and the peer filter compared single updates.
Since `fit` can undo a wrong blend and nothing can undo a missing one, the rule now leans toward pooling.

## What each change gains

The small clients' distance from the true coefficients, mean / worst of 20 seeds, on fleets like `tests/attention/unequal_fleet.py`. FedAvg has about 0.07 in the first two columns.
Each row turns one change off. All but the last have `newcomer_significance` 3.

| Variant | 4 x 20 rows among 16 x 2,000 | The same, late | 10 x 40 among 10 x 2,000 | Noisy uploads |
|---|---|---|---|---|
| All off | 0.71 / 0.90 | 0.76 / 0.94 | 0.24 / 0.41 | 0.85 |
| All on | 0.06 / 0.07 | 0.21 / 0.53 | 0.08 / 0.08 | 0.23 |
| No own noise factor | 0.12 / 0.40 | 0.29 / 0.65 | 0.15 / 0.17 | 0.23 |
| No `min_update_cosine` | 0.16 / 0.65 | 0.26 / 0.73 | 0.08 / 0.08 | 0.23 |
| No newcomer target | 0.06 / 0.07 | 0.37 / 0.84 | 0.08 / 0.08 | 0.23 |
| **`newcomer_significance` 2** | 0.06 / 0.07 | 0.07 / 0.29 | 0.08 / 0.08 | 0.23 |

The last column's gain is that of the running mean of updates. [Sizes](client-sizes.md) have their own entry.
A significance of 1.5 fixes the last seed too, but an unrelated model passes it by chance in 7% of cases instead of 2%.

- **The clique.** Small clients that had blended once shared an upload offset, which the peer filter took for a group. A pair now counts only if its updates agree too.
- **Newcomers.** A client with 20 rows fits them in a few passes, after which its updates point nowhere. So its first upload moves all the way.
  My first version followed a majority of huge outliers. It now follows only models that fit its rows about as its own update does.
- **Limits of the own noise factor.** Without the test that the nearest model is related, a rare type blended with unrelated ones, filled its links and lost the wide search.
  A fixed cosine of -0.1 for conflicts fired by chance in 50 dimensions. Inside a conflicting group the factor raised the error rate from 0.113 to 0.133; without it there, 0.114.
- **Fuller blends leave more behind.** Isolated clients that never train some rows kept the others' blends there, took that for a learned common part, and rejoined.
  With `min_common_ratio` 1 instead of 0.5, that happens at 0 of 30 seeds instead of 4. The other figures here have 0.5.

**On generated fleets the changes are neutral on average.** A fleet's mean error hides its few small clients, and distinct clients lose what small ones gain.
On the 140 development fleets, before the last two constants were set, the geometric mean over the best baseline was 1.203 with the new terms off and 1.193 with them.
It was 1.196 without own noise, 1.198 without the mean, and 1.196 without sizes. Single fleets lose up to 46%. The 11 held-out fleets change by -0.4 to +0.4% (seeds 41 to 43).
An upload takes 156 µs instead of 140 (`round_speed 12000`, rounds of 8, one run each), and a profile 3,800 bytes instead of 3,280.

## What failed

- Keeping each distant candidate that the update points to: 0.08 / 0.18 in the first column, and 0.8% worse on generated fleets.
- The median distance as the own noise: it merged unrelated groups (0.80 against 0.56).
- A noise level raised by its standard error: it helped pairs less than the significance test did.
- `variance_penalty` 4.5, for wider blends: 0.6% worse on generated fleets, and 5% on `many-small-types`.

## Ablations of older heuristics

Against 1.193: no isolation 1.219, no `small_fleet_margin` 1.205, no `uncertainty_gain` 1.201. An earlier variant lost 0.9% without the peer filter. So isolation stays the default, and is a switch.
`large_fleet_size` does not change the mean, and is a candidate for deletion; I did not run `test_consensus.py` without it.
Without the test for a learned common part, `test_noisy_clients_that_become_alike_pool` fails. No heuristic was deleted.

## Known issues of 0.4.0

| Issue | Outcome |
|---|---|
| Distinct clients stay averaged | `fit`; `tests/client/test_fit_quality.py` |
| Few noisy clients, clients that become alike, pairs with shared rows | Twins show that uploads cannot decide. `isolation=0` or `grouping=0`; `tests/attention/test_switches.py`. Skipping only the peer filter left the pairs at 0.77 of their error alone, above the limit of 0.7 |
| A pair's second sync | Two pairs in 50 dimensions fall below the weight 0.3 at 1 of 1,000 seeds instead of 32 |
| Tiny scales | Such sketches are multiplied by 2**96, and compared only with each other |
| A lone variance | The setting `running_statistics` |
| `fedaghn` after 0.3.0 | The state keeps `p` and restarts `q`. A `p` above 100 restarts only if the candidates are within two updates |
| `fedaghn` with large updates | A step lowers 1 + `p` by at most a tenth, and other groups get at most 0.03. With a half they got 0.91, and with a quarter 0.36 |
| A slow fleet that 0.3.0 has averaged | Open under `sync`: 0.125 against a limit of 0.1. One variant passed, but only at 6 of 10 seeds |
