# A line that was exported twice within its receipt was summed

**Found by** an independent tester (a model) of the store agent, from public reports.

**Symptom.** Files of 45 units gave 57 with a line for each payment, and 51 with a repeated line id.

**Cause.** An item that is scanned twice also gives equal rows, and the other columns were not examined.

**Fix.** The reader asks if a column identifies every line but the repeated ones, or if all rows under a receipt's second value of a column repeat a line. It judges by the values, so the header's language does not matter.

**Test.** `test_line_that_is_exported_twice_within_its_receipt_counts_once`, and `test_item_that_is_scanned_twice_needs_no_answer` for the twin.

**Failed attempt.** Requiring every line of the receipt under each payment. An export may repeat only the line that was paid in two ways.

**Other triggers,** found by an independent tester (a model) of this fix: returns, a numeric payment id, and one voucher line that turned the check off for the file. They are fixed (`test_only_lines_of_a_second_payment_are_copies`). Two payments with the same label equal an item that is scanned twice, and stay summed.
