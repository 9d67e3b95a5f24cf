# Weekly forecasts were worse than with 0.3.0

**Found by** repeating the evaluation with more seeds, at `f70414e`.

| Mean total error in percent | 0.3.0 | `f70414e` | Without the uploads' noise |
|---|---|---|---|
| Favorita, first holidays, 10 seeds | 11.28 | 11.77 | 10.06 |
| Rossmann, new stores, 5 seeds | 4.31 | 4.88 | 4.28 |
| Rossmann, mature stores, 5 seeds | 3.68 | 4.39 | 4.39 |

The first two rows are the cost of the noise. Seed 1 of the first row is its worst, with 10.88 before `29e8fdf` and 14.37 after it: the profile's noise gives the four new stores other neighbors.
The guess of a mistake in weekly periods found no support. The season's bound never applied, and a shift by a week changes the error by under 0.2.

The noise does not explain the third row. Local training had 4.71.

**Cause.** The errors of single stores led to both [private steps of a mature store](noise-harms-mature-stores.md).

1. Weekly sales show the first and last week of a closure as low demand. The blend used to average those dips away, but the store's own season repeated them.
   One store sold 6 and 16% of its median in two weeks of March 2013, and had an error of 43% a year later, against 9% with the blend of 0.3.0. Ten of the 40 stores have such weeks around a closure of half a year.
2. The private refit took 256 steps on about 100 weeks, and fitted their noise.

**Fix.** `PartialWeeks` leaves such weeks out of the levels, effects and seasons, as closed days are in daily sales, once a complete week has followed. A weekly refit takes 32 steps. The noise and the bounds of the blend are unchanged.

| Mature Rossmann stores, seeds 1 to 3, by window | March 2014 | November 2014 | May 2015 | Mean |
|---|---|---|---|---|
| 0.3.0 | 3.23 | 3.65 | 3.81 | 3.56 |
| Before | 4.43 | 4.03 | 4.31 | 4.26 |
| Attempt: a weight of 0.6 for the blend's season | 4.38 | 4.03 | 4.35 | 4.26 |
| Attempt: no private refit | 4.39 | 3.72 | 4.33 | 4.15 |
| Without partial weeks | 3.57 | 4.00 | 2.71 | 3.43 |
| **The same, and 32 steps** | 3.59 | 3.70 | 2.75 | 3.35 |

New stores now have 4.36, against 4.37 with 0.3.0. These data chose the thresholds. In the first window, a store's own season rests on one year and still repeats [smaller events](single-event-taken-as-season.md).

**Cost.** A store-wide dip of that depth that recurs yearly without a public holiday is learned only from its second occurrence.

**Test.** `test_partly_closed_weeks_are_no_low_demand`, `test_private_refit_does_not_fit_the_noise_of_weekly_sales`, and for the exceptions `test_weekly_dip_that_recurs_or_has_a_holiday_is_a_season`.
