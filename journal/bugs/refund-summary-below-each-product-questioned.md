# Open: a summary of refunds below each product is a needless question

**Found by** an independent tester (a model) of the store agent's last fixes. Release 0.3.0 and 1bf1886 read the file rightly.

**Symptom.** A report has a page for each product, with the header `Category,Date,SKU,Qty,Amount` and the last line `Refunds,,,,0.00`. The agent asks whether that line begins a section.

**Cause.** A word with a total can now be a title in the first column too. `_remove_product_summaries` would drop it, but takes the repeated header's `SKU` for a repeated product.

No fix was tried. Without titles in the first column, voids under them would be summed again, which is worse than a question.

**Test.** `test_refund_summary_below_each_product_needs_no_question`, an expected failure.
