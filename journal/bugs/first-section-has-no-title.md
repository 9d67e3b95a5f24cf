# The first section's title, and titles with a total, were ignored

**Found by** an independent tester (a model) of the store agent.

**Symptom.** With `Store: North` above the first header, the offered `--where 'section title=Store: North'` kept 30 of 60 units, and `!=` kept that store's first page. A first section of returns gave 150 units for 90.
`Waste,,40` above other products counted as sales, even under a filter for it. All had exit status 0.

**Cause.** Rows above the header were discarded. A word with a total was taken for a [summary line](product-summary-taken-as-section.md) above any new day or only new products.

**Fix.** A title above the header counts if a filter names it, or if it names voids or the like and other sections follow. A word is also a title if its total always sums the rows below it.

**Cost.** A single summary line that equals the next rows' sum by chance is a question.

**Test.** `test_filter_applies_to_the_title_above_the_first_header`, `test_first_section_of_returns_is_a_question`, `test_word_with_the_total_of_the_rows_below_it_is_a_section`.
