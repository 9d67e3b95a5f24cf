# A second item at half price was taken for a second payment

**Found by** an independent tester (a model) of the clients and the store agent. Release 0.5.0 did not have the bug.

**Symptom.** A file got a question once such an offer began. With a saved answer that drops copies, its total was 16,632 for 16,734.

**Cause.** Any column with another value on a repeated line passed for a payment.

**Fix.** Under a header that names no payment, most of those receipts that have several products must repeat all their lines.

**Cost.** A second payment under an unknown header is not noticed if only receipts of one product have it.

**Tests.** `test_second_item_with_a_discount_is_no_copy`, `test_whole_receipts_under_a_second_value_of_any_column_get_a_question`.

A second tester (a model) found the same under `Bartender` and `To pay`. A word that ends in "tender", and a column of decimal amounts, name no payment (`test_second_item_under_a_header_that_resembles_a_payment_is_no_copy`).

**A regression of that repair,** found by an independent tester (a model) of the late changes. `CardTender` named no payment any more, nor did a column with one value like `Voucher 10.00`, so second payments were summed without a question. Only "bartender" is excluded now, and a column has amounts only if over 90% of its filled cells have a digit (`test_line_under_a_second_payment_gets_a_question`).
