# Products outside the catalog were in the upload

**Found by** an independent tester (a model) who tested the store agent.

**Symptom.** The store's season followed their sales, and named their promotion.

**Cause.** Only their own rows were removed.

**Fix.** The upload is computed from the catalog's columns alone. A store with such products builds a second training set.

**Test.** `test_products_outside_the_catalog_change_nothing_in_the_upload`.
