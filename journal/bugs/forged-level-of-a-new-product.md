# A forged level moved a product without sales by any amount

**Found by** the work on [the bound](../order-bound.md), and a known issue of 0.5.0.

**Cause.** The bound refers to the store's own forecast, which says little about a product without sales, so those had none.

**Fix.** Such a product gets at most 4 times the own forecast of the store's best seller.

**Test.** `test_no_parameters_move_a_product_without_sales_beyond_four_times_the_best_seller`.

**Open: forged votes.** A blend is linear, so a client with the weight w can upload (target - honest part) / w, and a store receives the tensors of a chain whose lift is really 4.
`test_false_promotion_effect_reaches_only_the_lifts_that_other_stores_report` needs those to be followed. No rule in the agent can tell the two apart.
The server could, by limiting each client to its three rows of the votes in all its uploads. That needs a replicated rule about the meaning of a tensor, and was not built.
