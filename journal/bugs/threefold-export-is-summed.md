# Three copies of an export were summed

**Found by** an independent tester (a model) of the store agent.

**Symptom.** Two copies without a header got a question, and three gave three times the units.

**Cause.** The check combined a day's row hashes with XOR, which cancels only an even number.

**Fix.** It asks if the counts of a day's distinct rows have a common divisor. It also asks if a file without receipts repeats at least half of a day's products, and five, in a second pass, while a third of its days, of similar size, repeat none. That covers a noon and a closing export with nothing, a time or a total between them.

**Rejected.** Asking whenever every row occurs at least twice would ask about busy days of a small assortment without receipt numbers.

**Test.** `test_any_number_of_copies_gets_a_question`, `test_exports_that_start_no_block_get_a_question`.

**A fix that asked too much.** The second rule first applied to all files, and asked about a log whose voids repeat their receipt's lines. In its final form it asks about none of 192 random years of single sales.
