# The dashboard took a copied model's first input for the client's own

**Found by** an independent tester (a model) who tested the dashboard.

**Symptom.** After `client enroll --like store-2`, the new client's page had "store-2 (own)", and a self weight.

**Cause.** The tables, the map and the signals identified the own input by its index.

**Fix.** They compare client ids. A copy of another client's model has the self weight 0.

**Test.** `test_copy_of_another_model_has_no_own_input`.
