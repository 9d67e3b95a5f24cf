# Ordinary reports were questioned as sections of voids

**Found by** an independent tester (a model) of the store agent's last fixes. Release 0.3.0 reads them rightly.

**Symptom.** The agent gave no forecast until a needless question was answered.

| Report | Cause | Fix |
|---|---|---|
| Pages under `Refunds (0)`, `Test Store` or `Sales Forecast` | [Any such word above a repeated header was a title](first-section-of-voids-summed.md) | A figure of 0, and a word for a plan, test or draft, describe the whole report |
| `Revenue,30.00` or `Revenue,,15,30.00` above its sales | A total could sum any column, and a revenue sums the amounts | A revenue is a title only in the column of dates, with one total of its own column |
| Two groups, each under `Voids,,0` | The line above the first header was not counted, so [the second was single](voids-with-a-total-summed.md) | It is counted |
| Daily summaries such as `Refunds,,1,2,0`, with a tax of 0 | [One total](voids-with-two-totals-summed.md) matched the sum, and another was above 0 | The matching total must be above 0 |
| `Returns,,1,2.00` and then `Sales,,5,10.00` above each header | Above the first header, only the first line was recognized | A line of sales with several totals ends the one above it |

**Cost.** A first section `Budget` or `Test` that only a repeated header ends is summed, as in 0.3.0: it is the same file as a report under that name.
A summary figure that equals the first page's row count or sum remains a question, as does `Returns` without a figure, since summed voids are worse.
A later tester showed the same question for `Refunds $12` and `Training Store`. A patch that compares a figure within the text with the first page fixed the former. It was left out, because it would sum a section `Voids 2026`.

**Tests.** `test_report_title_above_several_pages_needs_no_question`, `test_revenue_above_its_sales_is_no_section`, `test_summary_figures_between_groups_need_no_question`,
`test_summary_with_a_tax_of_zero_is_no_section`, `test_summaries_above_each_header_are_no_sections`, and the expected failures in `tests/known_issues/test_report_titles.py`.
