# Smaller leads on restores and moves

Independent testers (models) reported these while they tested the fixes of 0.5.1.

| Lead | Result |
|---|---|
| `--replaces` inherits `monitoring_port`, which only one node of a machine can bind | Fixed: it is dropped if two nodes share a host. `test_replacement_on_one_machine_does_not_inherit_the_monitoring_port` |
| `--replaces` drops the extra names | Fixed before. `test_replacement_keeps_the_load_balancer_the_extra_names_and_edited_settings` |
| A move's destination names itself as the other owner | Fixed before, but it still needed `--trust-credentials` for the move to itself, which is fixed now. `test_no_statement_is_needed_where_no_other_cluster_can_serve` |
| A list of one revoked id readmits it | Fixed before. `test_list_with_one_revoked_client_does_not_readmit_it` |
| A test copy's rollback is repeated in the real federation | Fixed before, without a test. `test_changes_of_an_abandoned_test_copy_need_a_decision` now covers it |
| A revocation that failed in a test copy, since another cluster serves the token, is applied by a later `--take-over` of that copy | Intended: the error says that this copy has the change, and dropping a requested revocation is the unsafe side. `resume` did not show it, and now does before it asks. `test_resumption_names_the_failed_revocation_that_a_test_copy_has_kept` |
| That copy cannot be deleted while the real cluster is silent | Intended: it may be the only one with the revocation. The refusal names `resume --rehearsal`, after which it can |
| A backup of 0.4.0 that was resumed without an archive counts as a possible rehearsal after `archive set` | True, and safe: it serves, and the status names the two commands. The ledger does not record which release resumed it |
| An erased client that had followed a move gets a retryable error instead of 401, once the destination is lost and the source restored | True, and harmless: it is refused either way. A 401 from its old address is also what an unrelated cluster there answers to a valid client whose destination is only down |
| A second `resume --rehearsal` gives the rehearsal another origin, which ends its test tokens | Fixed. `test_second_resumption_of_a_rehearsal_keeps_its_test_tokens` |
| `restore FILE --replace` during the backfill of the same file replaces nothing | Intended: it is the documented repetition of an interrupted restore, and must not delete the uploads since `resume` |
| Without an archive, a file from before a move needs `--take-over` in the destination | Safe: nothing there records that the source has given it up |
