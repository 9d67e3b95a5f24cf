# A product's summary line was taken for a section

**Found by** an independent tester (a model) who rechecked the latest fixes.

**Symptom.** A report by product with the line `Returns,,3` under each product got a question.

**Cause.** A [word beside its total](unrecognized-void-title.md) was a summary only above a new day, and the next product repeats the days.

**Fix.** It is also one if only new products follow up to the next such word. The first row alone would not do, since voids can begin with a product that never sold.

**Test.** `test_summary_line_above_the_next_product_is_no_section`, and `test_voids_that_begin_with_a_new_product_are_a_section` for the other side.
