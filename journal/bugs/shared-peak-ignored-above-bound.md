# A young store ignored a real threefold peak

**Found by** rerunning the reproduction of another bug, in which three mature stores triple before Christmas. It failed in two of four runs.

**Symptom.** The young store forecast about 141 units for both the peak week and the next, for a demand of 420 in the peak. The reproduction only compares
the two weeks, so it passed by chance.

**Cause.** The [bound on shared seasons](poisoned-season-table.md) ignored the whole table once it moved a week by over 2.5 times.

**Fix.** The table is scaled by 0.9, 0.8, 0.7 or 0.6 until it is within the bound, and ignored only if none suffices. The bound is the same, so
a malicious store reaches no larger factor than before. A higher bound would have given it one, and scaling every table to the bound would turn an
absurd table into a 2.5-fold order. The reproduction now gives 273 to 282 units, where the control of release 0.3.0 gave 355.

**Cost.** A false table with a factor between 2.5 and about 4.6 now acts at up to the bound, where it was ignored. A real peak above that is still lost.

## Higher peaks

A twelvefold peak was still forecast at the ordinary level. The store season's scales now go down to 0.4, which leaves out only a table at its limit of twentyfold.
The forecast is 69 units for a demand of 240 and an ordinary 20 (`test_young_store_learns_part_of_a_twelvefold_peak`). A malicious store gains nothing, since it could already
choose 4.6. The rest of such a peak cannot be had [together with a bound](poisoned-season-table.md#why-a-first-year-store-cannot-be-protected).

**Test.** `test_young_store_learns_a_peak_above_the_weekly_bound`.
