# Rows with a void flag under an unknown header counted

**Found by** an independent tester (a model) of the store agent.

**Symptom.** A file with 0 and 1 under `Mitatoity` gave 45 units for 15, without a question.

**Cause.** The question about a column's rarer values covered words, but no flags.

**Fix.** It also covers a flag that marks up to 30% of the rows, unless it belongs to a product or a day, has a header such as `Loyalty`, or another column says what a row is.

**Not asked.** A flag in a file with 30 or more rows and only one for each product and day. A void belongs to a single sale, while such files often have flags for displays or the weather.

**Cost.** A file of single sales with another rare flag under an unknown header now needs one answer.

**Tests.** `test_void_flag_in_an_unknown_column_gets_a_question`, `test_flag_that_marks_no_voids_needs_no_answer`.
