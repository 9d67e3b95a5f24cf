# Two equal rows of each product were read as subtotals

**Found by** an independent tester (a model) who tested the clients and the store agent.

**Symptom.** 22 units for 44. One sum by chance among such rows also dropped every second sale.

**Cause.** [Copies of one row](repeated-rows-dropped-as-subtotals.md) were evidence if nearly every product had one, and were left out of the share of
sums.

**Fix.** Both readings fit such a file, so it is a question. Subtotals need no answer only if sums of several rows outnumber the copies or have three
values, and half of the groups have a repeated row.

**Test.** `test_question_offers_each_possible_total` in `tests/forecast/test_doubtful_exports.py`.
