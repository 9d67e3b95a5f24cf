# `POST /take-over` revives a revoked token that the command would not

**Found by** an independent tester (a model) who tested an operator's first month with default settings.

**Symptom.** Without an archive, the request resumed a restored federation with no statement, and a revoked token read its model.

**Cause.** The guards existed twice. The node's copy refused an incomplete chain, but not a missing one, where even less is known.

**Fix.** Both now call `check_statements`.

**Test.** `test_plain_http_needs_the_statement_that_changes_are_unknown` in `tests/transfer/test_statements.py`.

**Cost.** Without an archive, HTTP callers send `trusts_credentials`, and a `PUT` of the phase `active` no longer ends a suspension. What only the workstation's
saved states know, such as a deletion, remains the command's check.
