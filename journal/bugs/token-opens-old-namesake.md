# A named token opens an unrelated federation without an origin

**Found by** an independent tester (a model) who tested upgrades.

**Symptom.** A federation of release 0.2.0 got a named token and was deleted. Another one of the same name and age was restored, and the token downloaded its
uploads.

**Cause.** Both have the `origin_id` "", and tokens are matched by it.

**Fix.** An import without an origin first revokes that name's tokens without one, unless it replaces the very import from which the backup was read. Doing it
at the import, and not at the deletion, also covers deletions by release 0.5.0, and needs no new ledger rule.

**Test.** `test_named_token_does_not_open_an_unrelated_federation_without_an_origin` in `tests/archive/test_legacy_origins.py`.

**Cost.** Such a federation needs new named tokens after a deletion and restore, or a move back.
