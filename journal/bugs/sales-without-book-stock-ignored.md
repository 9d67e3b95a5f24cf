# Sales under a negative book stock were ignored

**Found by** an independent tester (a model) who tested the clients.

**Symptom.** A product that sold daily was discontinued.

**Cause.** Low sales of a period without stock are only a lower bound, and were dropped.

**Fix.** The statement is ignored while the product sells for over 42 days. My first rule, seven sales, broke the case of a product that is rationed
for 20 days. A statement also outlasts a week of missing rows now.

**Test.** `test_stock_is_judged_by_the_sales`. `test_stated_stock_out_outlasts_a_missing_row`.
