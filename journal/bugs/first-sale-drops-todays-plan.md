# The day's first sale dropped its plan rows

**Found by** an independent tester (a model) who tested the store agent.

**Symptom.** A planned promotion got 20 units for 60, and a planned new product none.

**Cause.** A row without units was a plan only after the file's last sale, which can be today.

**Fix.** It is a plan from the running period on, and is no longer summed with a sale of the same product and day.

**Test.** `test_sale_of_today_changes_nothing_and_plan_rows_of_today_count`.
