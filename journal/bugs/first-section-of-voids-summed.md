# A first section of voids was summed

**Found by** an independent tester (a model) of the clients and connectors. Release 0.3.0 has it too.

**Symptom.** With `Voids,,7` above the first header and `Sales,,412` above the second, the total was 419, with exit status 0.

**Cause.** A word with a total was no title above the first header, and a repeated header separated a later one from its rows.

**Fix.** Such a word counts if the next title names sales, and a repeated header does not end the summed rows.

**Cost.** A figure such as `Voids,2` above the header is a question if untitled sales and then a section such as `Online Sales` follow.

**Test.** `test_word_with_a_total_above_the_first_header_is_a_section`.

## Without a later title, or with row counts

**Symptom.** Voids were still summed, 19 units for 15, if only a repeated header ended them, or if the titles had row counts instead of totals.

**Fix.** A word such as `Voids` above the first header is a title if the header repeats. A value beside it must be the first page's row count or the sum of one of its columns.
A later word's value may also count its rows, or sum any column.

**Cost.** A report of several pages under a name such as `Test Store` or `Budget 2024` is a question, and so is a summary figure that always equals the number of rows below it.
Nothing shows at which header the voids end, so the filter for them is refused, and the sales must be exported without them.

**Tests.** `test_first_section_of_voids_above_untitled_sales_is_not_summed`, `test_voids_with_a_row_count_are_not_summed`, and `test_report_title_above_several_pages_needs_no_question` for the other side.
