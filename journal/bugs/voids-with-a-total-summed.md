# Voids under a title with a total are summed

**Found by** an independent tester (a model) of the last fixes. **Open,** without an attempt. Release 0.3.0 has it too.

**Symptom.** Two reports gave 33 units instead of 30, with exit status 0. Both were questions before the [last change to sections](first-section-of-voids-summed.md).
One has `Voids,,3` above the first header, and an empty section `Returns,,0` above `Sales,,30`. The other has `Voids,,3` below the header, and only a repeated header above the sales.

**Cause,** by reading. A first title with a total counts only if the very next title names sales. And a repeated header does not end the rows that a total must sum, so those include the sales.

**Test.** `test_voids_with_a_total_are_not_summed`.
