# One reduced unit set the price of its day

**Found by** an independent tester (a model) who tested the clients.

**Symptom.** 204 units for 140.

**Cause.** A day's price was the mean of its rows.

**Fix.** It is the mean over its units. I had met this while fixing [today's price](todays-markdown-sets-price.md), which would have come back a day
later.

**Test.** `test_one_reduced_unit_hardly_changes_the_price_of_its_day`.
