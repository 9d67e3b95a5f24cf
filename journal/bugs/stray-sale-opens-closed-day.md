# One sale on a closed day put all other products out of stock

**Found by** an independent tester (a model) who tested the store agent.

**Symptom.** 39 of 40 products became `out_of_stock`, and the weekday counted as open.

**Cause.** Any sale opened a period.

**Fix.** A period in which at most a twentieth of the usual number of products sold is closed.

**Test.** `test_stray_sale_on_a_closed_weekday_leaves_it_closed`.
