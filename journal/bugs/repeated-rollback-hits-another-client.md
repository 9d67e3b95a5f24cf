# A repeated rollback covers the wrong clients

**Found by** an independent tester (a model) of the models' lifecycle.

**Symptom.** A client is enrolled between `restore` and `resume`. The repeated rollback covers it instead of the store that had its index, whose replaced training is then applied.

**Cause.** The log named clients by index, and the restored federation had enrolled them in another order.

**Fix.** A rollback of up to 1,000 listed clients logs a hash of each id. Any other logs a digest of the order of all ids, and its mask is used only if that order is found again, without the clients that were enrolled during the suspension. Otherwise it covers all. The ids of 12,000 clients in each of 32 entries would add over 1 MB to every record of the archive.

**Cost.** With another order, clients that the rollback did not cover reload too.

**Test.** `test_rollback_covers_its_clients_in_another_order_of_enrollment`.
