# Weak doubts gave a warning and a wrong total

**Found by** a review of the code of 0.3.0.

**Symptom.** 201 units for 200 with one parked order, 6 for 3.6 kg, and 10 for 1 under `--where Type=Sale`.

**Cause.** A doubt about under 1% of the units, a varying weight, a column `Returns`, a filter that drops voids, and returns over half of the sales
were warnings, which nobody reads under cron.

**Fix.** Each is a question. The cost is that a new rare status stops a store until head office answers. To spare clean files, a weight that is
constant per row or per unit is not varying, nor is one that changes in under a quarter of the rows; numbers that exceed the sales are no returns; and
up to two unexplained negative rows are no stock movements. My first version also asked about a product name that was replaced by `damaged` in a row
paid at the usual price, which stopped a format that 0.3.0 reads. That stays a warning, as does a value under a header that an option has settled.

**Test.** `test_question_offers_each_possible_total` and `test_export_is_read_without_a_question` in `tests/forecast/test_doubtful_exports.py`.

**Cost.** With all checks that were added alongside, 6,000,000 rows take 0 to 21% more CPU time and up to 52 MB more (`benchmarks/read_sales.py`, one run
on a busy machine): 21.8 against 18.8 s and 817 against 794 MB for receipt lines. The four real data sets give the same rows without a question.
