# A row that the newer export of its day lacked stayed

**Found by** an independent tester (a model) of the store agent.

**Symptom.** Under `--overlap replace-reports`, a sale that was voided between two exports was still counted.

**Cause.** Only rows with a newer version were replaced.

**Fix.** If a newer export replaces 80% of a block's rows of a day, the others are a question. They may be voided, or lie before the start of the newer export's range, so neither default is right.

**Test.** `test_row_that_the_newer_report_of_its_day_lacks_is_replaced`.
