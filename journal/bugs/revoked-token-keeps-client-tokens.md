# The holder of a revoked token kept the client tokens that it had issued

**Found by** an independent tester (a model) of the defaults.

**Symptom.** An operator rotated a client and kept the new token. After `token revoke` had reported success, it still
read that client's model and uploaded as it.

**Cause.** Nothing connected a client's token to its issuer.

**Fix.** The right answer depends on the holder: an installer who has enrolled 12,000 stores and leaves must not stop
them, and an intruder must lose them. So the command revokes the named token, names the clients, and fails until it gets
`--revoke-clients` or `--keep-clients`, or until they are rotated. It finds them in the audit log, which has each
enrollment before it takes effect.

**Rejected.** A field in the client's row would need level 2, would miss every token of 0.5.0, and would be lost by a
restore.

**Test.** `test_revocation_names_the_client_tokens_that_it_has_issued_and_ends_them_on_request`. It replaces an expected
failure that demanded the revocation without a question.

**Cost and limits.** Scripts need one of the options. The HTTP route leaves client tokens valid, and the Python call
returns their ids. Entries that the full log has dropped are missed, and so are tokens that an owner has set through a
restore.

**Bugs of this fix**, all found by an independent tester (a model) of it. The list went by the federation's name, so
`--revoke-clients` revoked the clients of an unrelated namesake: it now compares `origin_id`. It lacked the clients of an
earlier token of the same name, which no command could select, and those of a moved federation, which it now names and
cannot revoke. `test_revocation_names_the_clients_of_an_earlier_namesake_and_of_a_move_but_of_no_other_origin` covers them.
A federation that was restored elsewhere and deleted here is still missed.
