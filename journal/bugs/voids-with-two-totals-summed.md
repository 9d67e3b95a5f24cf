# Voids under a title with units and money were summed

**Found by** an independent tester (a model) of the clients. Release 0.3.0 has it too.

**Symptom.** With the titles `Sales,,30,60.00` and `Voids,,3,6.00`, all 30 tried layouts gave 33 units instead of 30, with exit status 0.
With plain titles there was a question, but if both sections overlapped, its only answer summed them.

**Cause.** A title could have [one total](voids-with-a-total-summed.md) at most. And the answer that leaves out the doubtful sections named `Sales` too, so it left no row and was not offered.

**Fix.** A word with several totals is a title if one of them sums its column's rows below. A question names a section of sales only if no other is doubtful.

**Attempt.** Treating such a row like one with a single total made a question of 22 of 60 reports that have only summary lines.

**Cost.** Eight of those remain a question. They have 0 returned units beside an amount, directly above a repeated header.

**Test.** `test_voids_with_two_totals_are_not_summed`, and for the limit `test_summary_with_two_totals_is_no_section`.
