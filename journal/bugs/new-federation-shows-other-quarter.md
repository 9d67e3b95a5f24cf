# Each new catalog showed another quarter of the products

**Found by** an independent tester (a model) who tested the store agent.

**Symptom.** 30 of 40 products after four federations.

**Cause.** The choice hashed the catalog row.

**Fix.** It hashes the code. That change alone would have shown a second quarter of every upgraded store, so a secret of format 1 is saved with the
present catalog, whose products keep their rows as keys.

**Test.** `test_another_catalog_shares_the_same_products`, `test_secret_of_format_1_keeps_its_products_in_any_later_catalog`.
