# A retry with `Fedkin-Digest` had no `Server-Timing`

**Found by** an independent tester (a model) who read the HTTP routes.

**Symptom.** The header that the API documents for every upload was missing.

**Cause.** That path returns before the code that adds it.

**Fix.** Both paths add it. Without a body, it counts from the request's head.

**Test.** `test_retry_that_names_its_digest_is_answered_before_its_body`.
