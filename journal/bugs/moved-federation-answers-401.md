# A request gets 401 if its federation is moved and deleted meanwhile

**Found by** an independent tester (a model) who tested a record of clients' requests against the promises.

**Symptom.** An upload on a slow link was in progress during `federation move` and the advised deletion of the source. Its valid token got 401, and `sync`
raised a final error.

**Cause.** Only the start of a request looked for the redirect. The later check of the caller took a missing federation for a deleted one.

**Fix.** It raises the retryable error that a moved federation gives at that point, so the retry gets the redirect.

**Test.** `test_valid_token_gets_a_retryable_error_after_a_move_and_the_deletion_of_the_source` in `tests/transfer/test_replaced_requests.py`.
