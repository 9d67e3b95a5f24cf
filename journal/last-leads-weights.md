# The last lead and the open issues of the weights

The lead on `fedaghn` after an upgrade is [shown and fixed](bugs/upgrade-resets-fedaghn.md) for the default parameters.

## Attempts at four known issues

All ran in-process, and none was kept.

**Clients that become distinct** (`test_clients_that_become_distinct_do_as_well_as_alone`). A blended client dropped its first direction once its unblended upload had a cosine below 0.4, or 0.2, with it.
The test's fleet fell from 4.10 to 1.00 times its error alone, and 15 noisy alike fleets with constant data did not change. But of 15 such fleets whose common model changed, 3 more were split, and went from about 0.56 to 0.98 of their error alone.
Release 0.3.0 splits no fleet, so that trades an old fault for a new one.

**A slow fleet that 0.3.0 has averaged** (`test_slow_fleet_that_an_earlier_release_has_averaged_separates`). The cause is the consensus. The test needs a squared error below 0.1, and has 0.92.

| Attempt | Squared error | Alike, noisy fleets |
|---|---|---|
| No consensus | 0.05 | 30 clients go from 0.53 to 0.99 of their error alone |
| `min_horizon_rate` 0.01 | 0.88 | Those are unchanged |
| `uncertainty_gain` 3 | 0.12 | 5 of 36 upgraded fleets get over three times the squared error, one 11 times |
| A horizon of 1.3 times the length for the direction | 0.08 | 7 of those 36 get over 2.5 times, two 7 times |
| Twice the length | 0.57 | Not run after an upgrade |

**A pair's second sync** (`test_untrained_pairs_blend_within_their_pair_for_every_seed`). Of 400 fleets of pairs with 50 parameters, 10 fail the assertion. In the test's case the third sync has 0.5 again.

| Attempt | Fleets that fail | The test's case |
|---|---|---|
| `max_noise_ratio` 20 or 8 | 10 | Fails |
| `initial_rate` 0.1 | 9 | Fails |
| `age_penalty` 0 | 4 | Fails |
| `low_dimension_penalty` 80 | 3 | Fails |
| `self_penalty` 2 | 1 | Passes |

The last changes the errors of 54 generated fleets by under 2%, but it only makes the case rarer, and fails `test_fleet_that_an_earlier_release_has_averaged_separates` (0.011 against a limit of 0.01).

**Tiny changes** (`test_weights_do_not_depend_on_a_tiny_scale`). With all changes multiplied by 2^20, the weights at a scale of 1e-23 are right within 5e-8. Those at 1e9 and 1e13, which are right today, are then saturated, and 1e-28 still is.
A fixed factor only moves the range of float32 squares. A factor for each profile needs a new format, and was not built.

## Where the others are

| Known issue | Attempt or proof |
|---|---|
| Distinct clients with a shared part, one common coefficient, pretrained parameters, correlated features or unrelated labels, and few noisy alike clients | [What uploads cannot show](bugs/what-uploads-cannot-show.md) |
| Noisy clients that become alike | [Four attempts](bugs/noisy-clients-that-become-alike-stay-isolated.md) |
| Pairs with shared rows | [An attempt and a proof](bugs/pairs-with-shared-rows.md) |
| Shared seasons | [A proof](bugs/poisoned-season-table.md) |
