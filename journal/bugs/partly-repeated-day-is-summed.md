# A partly repeated day was summed

**Found by** the maintainers, as a known issue of 0.5.0.

**Symptom.** An export that was appended without a header, and repeated under half of a day's products or two receipts, was counted twice.

**Cause.** A second till can write the same rows, so the reader chose that meaning without asking.

**Fix.** `sales/copies.py` asks if most days have one row for each product and one day repeats a row or several products, and if receipts come back with only their earlier lines. `--copies` states the answer. Unlike `--overlap sum`, it does not also answer later overlaps between blocks. The question on a whole repeated day, which had only the answer that sums it, gets this one too.

**Test.** `test_boundary_without_a_header_or_a_worded_title_gets_a_question`.

**Failed attempt.** Asking about every second row of a product's day. A bulk sale or a coupon in a row of its own is plain use, and several tests of orders were refused. One product's row with other units is now a sale.

**Cost.** Such files need one answer. With 6,000,000 rows the CPU time was unchanged (12.1 against 12.3 s for daily rows, 24 against 27 s for receipts; one run each on a busy machine). The four public chains read as before.

**Regressions,** found by an independent tester (a model) of this fix. A tab's second round, with its time in the date column, and a till with a number counted as copies, which a saved answer deleted. Both are part of a row's identity now. A store with few single sales a day passed for daily totals, so days without a repetition count only if chance would give one. A repeated day whose average price has changed stays summed, since a markdown has the same rows.

**Further finds** of an independent tester (a model) of the clients. Any column of whole numbers counted as a till, so an amount in yen or a row id hid a repeated day. A till now has at most 10 numbers (`test_partly_repeated_day_beside_a_column_of_whole_numbers_gets_a_question`).
A copied day of 1,000 scans had too few different units for the question, which 20 different sales now raise too (`test_copied_day_of_single_units_gets_a_question`).

## A second channel counted as a copy

**Found by** an independent tester (a model) of the client and the store agent. A regression: 0.5.0 reads the right total.

**Symptom.** In daily totals, a market stall that sold most products on one day a week raised the question, and a saved `rows=drop` removed the shop's rows: 10,514 units for 11,655.

**Cause.** The rule for a day that repeats most products ignored all labels.

**Fix.** It compares the columns that have at most 10 values, and a single one on most days.

**Rejected.** Comparing all labels and the price would sum a second export whose mean prices, counts or ids have changed.

**Cost.** A second export that changes such a column, as from `open` to `final`, is summed as in 0.5.0. A second channel in a column with over 10 values is still a question.

**Tests.** `test_second_channel_with_most_products_of_a_day_is_no_copy`, `test_repeated_day_with_other_mean_prices_gets_a_question`.

## A rare count counted as a channel, and some channels as copies

**Found by** an independent tester (a model) of the late client fixes. The first is a regression of the fix above, and the second a gap in it.

**Symptom.** A day was exported at noon and again after closing, when a column `Waste` was no longer 0. The total was 11,523 without a question, or 11,380 with `rows=drop`, for 11,313.
And `rows=drop` still removed a shop's rows if each day had a total row (10,632 for 11,784), or the stall sold on four weekdays (7,900 for 12,370).

**Cause.** Every column with a single value on most days was a channel. That count included the repeated days, and the total row's empty label.

**Fix.** `_find_channel_names` counts values on the days without a repetition, for the products that repeat on others. Such a column is a channel only if its header names one, or if on some day it changes for most repeated products and a quarter of them have fewer units in the later row, which a later export has not.

**Wrong guess.** Counting only the rows of `is_sale` does not exclude the total rows, which are removed later.

**Cost.** A second channel under an unknown header, whose later rows have more units, is a question again, and a saved `rows=drop` removes its earlier rows. A later export with another status has the same rows.
A correction that lowers a quarter of the products and changes such a column for most of them is summed, as in 0.5.0.

**Tests.** `test_later_export_that_changes_a_rare_value_gets_a_question`, `test_second_channel_is_no_copy_beside_total_rows_or_on_most_days`.

**Comparison.** Of 216 generated files, each read with and without `rows=drop`, 87 became right and 2 got the question of the cost above.
In 32, a day with two channels is exported twice with other units, and the channel with fewer products comes first. They are summed without a question, as in 0.5.0, because the day's repeated rows do not all follow its first rows. Before, 24 of them got a question about the channel's rows, whose `drop` was wrong.

**A gap,** found by the same tester. Any part of a header named a channel, so a day exported again with another `Shift closed` was summed: 11,542 for 11,309. The word must now end the header, or precede only one such as `id` or `number` (`test_header_that_only_starts_with_a_shift_or_till_names_no_channel`).
