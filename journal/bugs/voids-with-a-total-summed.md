# Voids under a title with a total are summed

**Found by** an independent tester (a model) of the last fixes. Release 0.3.0 has it too.

**Symptom.** Two reports gave 33 units instead of 30, with exit status 0. Both were questions before the [last change to sections](first-section-of-voids-summed.md).
One has `Voids,,3` above the first header, and an empty section `Returns,,0` above `Sales,,30`. The other has `Voids,,3` below the header, and only a repeated header above the sales.

**Cause.** A first title with a total counted only if the very next title named sales. And a repeated header did not end the rows that a total must sum, so those included the sales.

**Fix.** Empty sections may lie between the first title and the sales. A total may sum the rows up to any repeated header. A first attempt took the header of an empty section for a product row.

**Cost.** A summary figure that happens to equal the sum of the next pages is a question.

**Open.** Of the tester's layouts, eight with a total of 0 above voids of 3 units are still summed (`test_voids_with_a_total_of_zero_are_not_summed`). No fix was tried. That title looks like a [summary figure](summary-figures-taken-as-sections.md).

**Test.** `test_voids_with_a_total_are_not_summed`.
