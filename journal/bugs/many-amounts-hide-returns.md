# Beyond 65,000 distinct amounts, returns counted as sales

**Found by** an independent tester (a model) who tested the store agent.

**Symptom.** 3,769,184 units for 3,540,292.

**Cause.** Unused columns of that size were dropped to save memory, before the amounts were looked for.

**Fix.** Further amounts are rounded to four digits, which keeps their sign and size and bounds their number. The file is read again if an option then
selects that column.

**Test.** `test_negative_amounts_are_returns_among_any_number_of_distinct_amounts`.
