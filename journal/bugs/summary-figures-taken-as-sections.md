# Summary figures stopped a sales file

**Found by** an independent tester (a model) of the clients and connectors. No release had it.

**Symptom.** Files that 0.3.0 reads correctly became a question: one with `Voids,,0` above each day's total, and one with `Refunds: 0.00` above the header and `End of report` below the sales.

**Cause.** Two rules for [section titles](first-section-has-no-title.md): a total of 0 equals the sum of no rows, and a footer counted as a later section.

**Fix.** A word must sum its rows to a total other than 0 at least once. A later title needs a product below it, or must name sales. Such a figure above a report with several sections stays a question.

**Tests.** `test_summary_line_with_a_total_of_zero_is_no_section`, `test_footer_does_not_make_the_report_a_section`.
