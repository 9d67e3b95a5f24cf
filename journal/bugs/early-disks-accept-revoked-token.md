# Disks from before the first federation accept a revoked named token

**Found by** an independent tester (a model) who tested an operator's first month with default settings.

**Symptom.** They started while the archive was unreachable, and a revoked owner token created another token.

**Cause.** A ledger that had never written to the archive skipped the start's check without recording that, as if it had nothing to protect. Named tokens exist
before the first write.

**Fix.** The skipped check is recorded if there is a named token, so those get 503 until the archive has been compared.

The tester's script still failed after that. Its unmounted archive was an empty directory, in which a cluster that had not chosen an archive yet created a new one,
and passed its check. So a cluster now attaches its archive as soon as it has a named token.

**Test.** `test_disks_from_before_the_first_federation_accept_no_token_until_the_archive_is_checked` in `tests/access/test_tokens.py`.

**Cost.** Named tokens wait for the archive in that case. The admin token does not.
