# Columns of cashiers, departments and rounded weights were questions

**Found by** an independent tester (a model) who tested the clients.

**Symptom.** `Salesperson`, `Served By`, a department with 2% of empty cells, and the line weight of packages with one decimal each stopped a file that 0.3.0 read rightly.

**Cause.** The list of harmless headers lacked those, an empty cell counted as a product's second value, and only one of two rules [allowed for rounding](rounded-weight-stops-store.md).

**Fix.** The list grew, since no number tells a name from a word for cancelled. Up to a tenth of the cells may be empty in a column with one value for each product. Both rules allow for rounding.
A product also counts as weighed if 95% of its lines have one unit: after a single line with two, neither answer had counted both weighed and packaged products rightly.

**Limits.** A header that says nothing about its words, such as `Display`, is still a question.

**Test.** `test_ordinary_column_needs_no_question`, `test_single_line_with_two_weighings_keeps_weighed_and_packaged_products_apart`.
