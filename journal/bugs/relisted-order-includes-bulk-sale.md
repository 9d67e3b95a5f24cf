# A relisted product's order included its bulk sale

**Found by** an independent tester (a model) who tested the store agent.

**Symptom.** 111 units for 35.

**Cause.** The seasons read the history, and only the window reader lacked the bulk sales.

**Fix.** They read the reader's units.

**Test.** `test_order_of_a_relisted_product_lacks_its_bulk_sale`.
