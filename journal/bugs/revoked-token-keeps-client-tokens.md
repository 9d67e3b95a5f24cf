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

**Cost and limits.** Scripts need one of the options. The HTTP route and the Python call leave client tokens valid, and
return their ids. Entries that the full log has dropped are missed, and so are tokens that an owner has set through a
restore.

**Bugs of this fix**, all found by an independent tester (a model) of it. The list went by the federation's name, so
`--revoke-clients` revoked the clients of an unrelated namesake: it now compares `origin_id`. It lacked the clients of an
earlier token of the same name, which no command could select, and those of a moved federation, which it now names and
cannot revoke. `test_revocation_names_the_clients_of_an_earlier_namesake_and_of_a_move_but_of_no_other_origin` covers them.
A federation that was restored elsewhere and deleted here is still missed.

**Later bugs.** An independent tester (a model) of the changes found all but the first.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `DELETE /v1/tokens/ID` answered 204, and named no client | Only the command read the audit log | The route runs the same function, and answers 200 with the ids | `test_revocation_by_http_names_the_client_tokens_that_stay_valid` |
| A repeated `token revoke --revoke-clients` exited with 0 while the archive lacked the clients' revocations, so a restore revived them | It waited only for federations that still had a listed client | It waits for each federation in which the tokens have issued one, so also for a rotation | `test_revocation_fails_until_the_end_of_the_issued_tokens_is_archived` |
| With a slow clock on one node, an earlier rotation by the administrator hid the holder's later one | The log was ordered by the nodes' clocks | A new entry's id exceeds all ids in the node's ledger. A named token's request follows a read barrier, so it follows every finished request | `test_revocation_orders_rotations_whatever_the_clocks_say` |
| An owner could hide its clients by issuing them with another token, and creating tokens until the list had dropped that one (by reading) | Only listed tokens counted | An unlisted token counts if the log shows that the revoked ones have had or created its name | `test_clients_of_namesakes_and_descendants_that_the_token_list_has_dropped_are_listed` |

A 409 from the route, until the caller states what to do, was rejected: it would report an applied change as refused, and
the command of 0.5.0 could not answer it. The command still derives the list itself, since a node of 0.5.0 names nothing.

The route decodes the whole log in a thread. Entries that nodes of 0.5.0 have written keep the order of their clocks, and two
overlapping rotations of one client without preconditions can be logged in the other order.
