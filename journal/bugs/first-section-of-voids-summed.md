# A first section of voids was summed

**Found by** an independent tester (a model) of the clients and connectors. Release 0.3.0 has it too.

**Symptom.** With `Voids,,7` above the first header and `Sales,,412` above the second, the total was 419, with exit status 0.

**Cause.** A word with a total was no title above the first header, and a repeated header separated a later one from its rows.

**Fix.** Such a word counts if the next title names sales, and a repeated header does not end the summed rows.

**Cost.** A figure such as `Voids,2` above the header is a question if untitled sales and then a section such as `Online Sales` follow.

**Test.** `test_word_with_a_total_above_the_first_header_is_a_section`.

**Open.** Voids are still summed if only a repeated header ends them (`test_first_section_of_voids_above_untitled_sales_is_not_summed`), or if the titles have row counts instead of totals.
No fix was tried: a report's title above several pages looks like the first, and a day's summary line like the second, so a question would [stop ordinary files](summary-figures-taken-as-sections.md).
