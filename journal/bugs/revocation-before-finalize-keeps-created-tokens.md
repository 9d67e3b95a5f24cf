# Before the finalization, a revocation left created tokens valid

**Found by** an independent tester (a model) of the changes to named tokens.

**Symptom.** At level 1, `token revoke` reported the tokens that the revoked one had created as revoked. Those that were
created during the command stayed valid, and all did if a node of 0.5.0 answered.

**Cause.** Below level 2 the ledger accepts a creation that was authenticated before the revocation, and the node listed
the descendants once. The command printed its text without checking it.

**Fix.** A creation that finds its creator revoked after the commit revokes its token and answers 401. A revocation
repeats until no descendant is valid. `AdminClient.revoke_token` lists the tokens afterwards, revokes those that remain,
and returns them, so the command prints only what it has seen. The audit entry names them too.

**Rejected.** Treating a token as revoked whenever its creator is would end, at the upgrade, the tokens whose creators
were revoked under 0.5.0 on purpose: no revocation has a time.

**Test.** `test_request_that_is_delayed_beyond_the_revocation_of_its_token_has_no_effect`,
`test_revocation_before_level_2_ends_the_descendants_but_not_those_of_a_namesake`.

**Cost and limits.** The command reads the audit log, which is at most 25 MiB. At level 1, a creation that commits after
the command has ended survives if its node runs 0.5.0, or fails between that commit and the revocation. Repeating the
command ends it.

**A bug of this fix.** A token that revoked itself could not list the tokens afterwards, and failed although the
revocation was complete. One that revoked its creator got a bare 401, as an independent tester (a model) of the core saw.
Both now read what they need first: `test_token_can_revoke_itself_or_its_creator`.
