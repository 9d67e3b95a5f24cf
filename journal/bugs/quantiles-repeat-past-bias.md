# A young store's quantiles repeated a bias that had ended

**Found by** an independent tester (a model) of the store agent, after a season's turn, and by another [after a faded opening peak](quantile-below-mean-after-opening-peak.md).

**Symptom.** 18 days after a season's low point, `units_95` covered 68% (0.5.0: 87%).

**Cause.** The errors of a few months share the sign of that time's trend. [The earlier fix](shared-season-counts-twice-in-quantiles.md) removed it only if today's shared forecast differed in the same direction, and at a turn it does not differ.

**Fix.** The bias of a whole year stays. The rest of it counts as uncertain: each error enters with it, without it and with its opposite. That deletes the comparison with the shared forecast, and one prediction for each order.

Coverage of the 50, 80 and 95% quantiles, and their summed pinball loss in percent of the demand. The same stored forecasts are in each column, and these data chose the rule.

| | Before | Bias removed | Mirrored | **Three errors, by the share of a year** |
|---|---|---|---|---|
| After the low point | 8/30/66, 14.6 | 27/56/86, 8.9 | 26/73/95, 8.1 | 22/59/88, 9.1 |
| After the peak | 96/100/100, 8.7 | 73/97/100, 5.0 | 72/99/100, 5.6 | 79/98/100, 5.8 |
| Rising season | 54/85/98, 4.5 | 51/83/97, 4.5 | 40/99/100, 6.1 | 60/97/100, 5.7 |
| Faded opening peak | 0/2/21, 39.7 | 15/67/88, 10.3 | 18/100/100, 15.1 | 12/93/100, 12.0 |
| Favorita, 8 stores | 58/83/95, 8.62 | 59/83/95, 8.69 | 58/83/95, 8.70 | 58/83/95, 8.60 |
| The same with 56 days | 55/83/95, 9.41 | 58/84/95, 9.53 | 58/84/95, 9.52 | 58/84/96, 9.52 |
| Orange juice, 12 stores | 49/77/98, 39.2 | 39/72/96, 42.1 | 41/74/97, 41.5 | 51/82/98, 39.3 |
| Rossmann, 24 stores | 43/68/96, 4.93 | 43/68/96, 4.93 | 42/65/96, 4.85 | 40/65/97, 5.01 |
| M5, 2 stores | 48/79/95, 37.7 | | | 48/80/95, 37.5 |

**Failed attempts.** Removing or mirroring all bias under-orders juice, whose bias lasts. Removing only a negative bias left the case after the peak unchanged.

**Cost.** In the middle of a steady season, a young store's high quantiles are wider than they need be.

**Lumpy demand.** A level that had risen by chance made past errors look small, so a rise now counts only beyond the product's noise. `units_95` went from 91 to 92%, where 0.5.0's rule gives 93%.
The loss is 119.6 against that rule's 120.7. Discounting the noise's rise too kept 92%, and raised the loss after a peak by a tenth.

**Test.** `test_quantiles_of_a_young_store_do_not_continue_a_season_that_has_turned`.
