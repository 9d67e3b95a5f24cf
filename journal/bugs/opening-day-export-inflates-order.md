# The till's first export multiplied the opening order

**Found by** an independent tester (a model) of the store agent.

**Symptom.** On the opening morning an export with the sales of 8 products replaced the 200 plan rows. The order had 8 lines of 2,100 units instead of 200 of 84, with exit status 0.

**Cause.** The stated volume was divided among the products of any row, also of a running day's sales. The check against the previous export counted only rows with sales, so losing plan rows was no loss.

**Fix.** A file in which products with only running sales outnumber the planned ones is refused. That needs no state. The export's record also holds the opening's products, so a plan that is cut at a line break is refused like any smaller export.

**Cost.** Exit status 1 and the last forecast until the first day is complete, if the till overwrites the plan. A first plan file that is already cut cannot be recognized.

**Test.** `test_stated_volume_is_never_divided_among_a_part_of_the_products`.
