# An operator can read a client's model through a rotation

**Found by** the review of the documented limits. **Open.**

**Symptom.** An operator may not download parameters, but can rotate a client and use the new token.

**Why.** The role exists to give stores their tokens, so its holder knows them. A read with the new token by the store
must succeed, and the same read by the operator must fail. Both have the same bytes and can have the same address.

**Tried.** Refusing reads until the client's next upload only makes the operator upload first, and then its model has the
neighbors' parameters. It would also strand a store that was rotated because it had lost its state. Enrolling a new
client gives the same blend without any rotation. A second secret that only the store knows, or an owner's approval,
would decide it, but is another enrollment protocol.

**Second reader.** An independent tester (a model) disagreed that this is undecidable: the cluster knows which role has
issued a token, and could ask for an owner's approval. It agreed that no fix lets an operator alone issue a working token
and keeps parameters from it. Its untried proposal is a federation setting under which enrollment and rotation need an owner.
That was not built. Off by default it fixes nothing, and on by default it ends every documented use of the role but revocation.

**What bounds it.** Each rotation is in the audit log, [is hard to displace](token-displaces-its-own-audit-entries.md), stops the
real store, and [is named when the operator's token is revoked](revoked-token-keeps-client-tokens.md).

**Test.** `test_operator_cannot_read_parameters_through_a_rotation`, an expected failure.
