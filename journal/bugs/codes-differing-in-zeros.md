# Codes that differ only in leading zeros were taken as one

**Found by** a review of the code by an independent tester (a model) who tested the store agent.

**Symptom.** Outside the catalog, `042` got the orders of `42` too. Inside it, swapping their rows kept the fingerprint.

**Cause.** Codes are normalized, because Excel drops zeros, even where that made two products equal.

**Fix.** Two spellings that sell during the same time are two products. One that replaces the other is still the same. If they were one product after all, the two orders
have the right sum. The fingerprint keeps the spelling of colliding codes. Earlier fingerprints still match, and still miss the swap. An agent of 0.3.0 refuses the new
fingerprint of such a catalog.

**Test.** `test_unlisted_codes_that_differ_in_a_zero_are_two_products`, `test_swap_of_codes_that_differ_in_a_zero_changes_the_fingerprint`.
