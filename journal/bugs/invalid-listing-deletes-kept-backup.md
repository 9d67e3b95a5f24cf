# One invalid listing deleted a kept backup

**Found by** an independent tester (a model), whose part was the code against the documents of its dependencies.

**Symptom.** A listing with status 200 and an error as its body made a node delete the only copy of 24 uploads.

**Cause.** obstore parses such a body as an empty listing. "No manifest" meant obsolete, and the deletion listed again.

**Fix.** An empty listing is repeated. A deletion removes only the names of the listing that was judged.

**Test.** `test_listing_with_an_error_as_its_body_is_repeated` in `tests/object_store/test_slow_stores.py`.
