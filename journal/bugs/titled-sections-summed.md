# A section titled `Voids` counted as sales

**Found by** an independent tester (a model) who tested the store agent.

**Symptom.** 19 units for 15. The rows under `Store: South` were added to those of the first store.

**Cause.** A title was a row without a date, and a repeated header was dropped.

**Fix.** A section is a question if its title is a known word for rows that are no sales, or if a product's dates overlap with those in another
section. Pages, months and categories do not overlap, apart from the day that a page continues. The answers are row filters on a derived column,
`section title`, so the options file keeps its format. The cost is a question for an unsorted report with page titles.

My first version took any row with a single text for a title, and so asked about notes such as `no salt` in rows of their own. It also missed a title
in the column of receipts, which holds hashes. A title must now be in the first column, and among receipts a repeated header shows it.

**Test.** `test_question_offers_each_possible_total` and `test_export_is_read_without_a_question` in `tests/forecast/test_doubtful_exports.py`.
