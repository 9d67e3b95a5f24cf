# A client with one alike peer was isolated

**Found by** the benchmark's checker, and again by a property test of the weights.

**Symptom.** A member of a converged pair got its own upload back for 73 syncs. The pair's RMSE rose from 0.35 to 0.40. On the benchmark's uploads, 96 of 257,560 syncs lost an only peer, all by isolation, which the checker reported as a lacking neighbor. Now none of 450,800 does.

**Cause.** The steps of a converged model lie in its slowest directions, so the horizon grew to 34 updates where 3 to 8 are right. The updates of a pair are opposed, so the unblended uploads looked unrelated. The peer itself still counted as related, and was left out of the consensus.

**Fix.** A client with one or two near candidates is not isolated if their first uploads agree by 4 standard deviations, and [with a cosine of 0.5](partly-alike-client-prevents-isolation.md). Nor is one with [a clear peer](isolation-outlasts-new-peers.md).

**Failed attempt.** Asking that of the largest neighbor, however many are near, kept 2 of 12 distinct clients averaged: it is the best of many by chance.

**Test.** `test_client_with_one_alike_peer_keeps_a_neighbor` and seed 0 of `test_distant_clients_hardly_change_the_weights_of_a_group` in `tests/attention/test_independence.py`.

The common cause and the cost of all these fixes are in [estimates from unrelated clients](estimates-from-unrelated-clients.md).
