# Voids under a title with a total are summed

**Found by** an independent tester (a model) of the last fixes. Release 0.3.0 has it too.

**Symptom.** Two reports gave 33 units instead of 30, with exit status 0. Both were questions before the [last change to sections](first-section-of-voids-summed.md).
One has `Voids,,3` above the first header, and an empty section `Returns,,0` above `Sales,,30`. The other has `Voids,,3` below the header, and only a repeated header above the sales.

**Cause.** A first title with a total counted only if the very next title named sales. And a repeated header did not end the rows that a total must sum, so those included the sales.

**Fix.** Empty sections may lie between the first title and the sales. A total may sum the rows up to any repeated header. A first attempt took the header of an empty section for a product row.

**Cost.** A summary figure that happens to equal the sum of the next pages is a question.

**Test.** `test_voids_with_a_total_are_not_summed`.

## A total of 0, and products in the first column

**Symptom.** Voids under `Voids,,0` were summed. A developer (a model) found that no title with a total was recognized below the header if the first column held the products.

**Cause.** The first was taken for a [summary figure](summary-figures-taken-as-sections.md). The second was looked for only in the column of dates.

**Fix.** A report that prints a summary of 0 prints it for each product, so a single such word is a title. If a title such as `Sales,,15` sums its rows, so is any such word directly above rows. The word may be in the first column.

Of 192 generated layouts with voids, 145 were summed before and 47 are now. Of 224 without voids, 34 became a question, all of the kinds under [Cost](first-section-of-voids-summed.md#without-a-later-title-or-with-row-counts)
or with a figure that equals the first page's sum. A first attempt also asked about each product's summary lines, whose labels counted as a repeated product.

**Tests.** `test_voids_with_a_total_of_zero_are_not_summed`, `test_title_with_a_total_in_the_column_of_products_is_a_section`.

**Open.**

- `Voids,,0` above the first rows, with only a repeated header above the sales, is byte for byte a report of two pages that states that it has no voids. No rule reads the one and asks about the other (`test_first_voids_with_a_total_of_zero_are_not_summed`).
- The column of receipts is kept only as hashes, so a title in it shows only if it stands alone above a repeated header (`test_voids_with_a_title_in_the_column_of_receipts_are_not_summed`).
  I tried taking every row with a receipt and at most one other cell for a title. That asks about both files of the test, but also about an ordinary export by register with a total row for each receipt. Keeping the text of such rows while parsing is untried.
