# The subtotal under several rows of a product counted as a sale

**Found by** a developer (a model) who fixed [equal rows](equal-rows-taken-as-subtotals.md).

**Symptom.** 62 units for 43, in a report with the date once per day.

**Cause.** A product's second sale repeats the product as its subtotal does, so only half of the repeated rows were sums, and 70% were required.

**Fix.** Only the last of a product's consecutive rows can be a subtotal.

**Test.** `test_export_is_read_without_a_question` in `tests/forecast/test_doubtful_exports.py`.
