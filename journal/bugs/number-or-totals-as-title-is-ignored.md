# A plain number or `Totals` as a title was ignored

**Found by** the maintainers, as a known issue of 0.5.0.

**Symptom.** Another store's rows below `2`, or totals below `Totals` between the only two days, were counted as sales.

**Cause.** They were taken for a page number and a footer.

**Fix.** A plain number is a title if any such number is above a return to an earlier day, or a repeated product of the day. A label is a footer between all days only if there are more than two.

**Test.** `test_boundary_without_a_header_or_a_worded_title_gets_a_question`.

**Failed attempt.** Taking every plain number for a title, which asked about ordinary page numbers.

**Still open.** Two layouts have no such evidence. Sales directly below a dropped section would need a question for every dropped section, whose saved answer would then hide the next case. A dated title among the products equals a product that is listed before its first sale, which would stop an unattended store at each new product.

**A regression,** found by an independent tester (a model) of this fix. In receipts and in files sorted by product, nearly every page starts with such a repetition. It now counts only if none occurs within a page.
