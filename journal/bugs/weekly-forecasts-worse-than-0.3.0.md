# Weekly forecasts are worse than with 0.3.0

**Found by** repeating the evaluation with more seeds, at `f70414e`. **Open,** without a test.

| Mean total error in percent | 0.3.0 | `f70414e` | Without the uploads' noise |
|---|---|---|---|
| Favorita, first holidays, 10 seeds | 11.28 | 11.77 | 10.06 |
| Rossmann, new stores, 5 seeds | 4.31 | 4.88 | 4.28 |
| Rossmann, mature stores, 5 seeds | 3.68 | 4.39 | 4.39 |

The first two rows are the cost of the noise. Seed 1 of the first row is its worst, with 10.88 before `29e8fdf` and 14.37 after it: the profile's noise gives the four new stores other neighbors.
The guess of a mistake in weekly periods found no support. The season's bound never applied, and a shift by a week changes the error by under 0.2.

The noise does not explain the third row. Without `correct_store_season` too it is 4.13, and the rest is not traced. Local training has 4.71.
