# Holders whose reads hang delayed every sync

**Found by** an independent tester (a model) who tested the core: calls took 4 to 7 s, and up to 39.5 s. None of 3,759 failed.

**Symptom.** On seven nodes without a cache, with hanging reads on the three holders of a slice, rounds of eight syncs took 7 to 17 s. The models were complete.

**Cause.** No node remembers the hang. Each blend waits `UPLOAD_TIMEOUT_S` (4 s) before it asks a stand-in, and each copy of the stand-in waits `TRANSFER_TIMEOUT_S` (2 s) for each hanging holder that it chooses.

**Failed attempt.** A reader that skips a node with an unanswered request brought the rounds to 5.1 to 8.5 s. The 4 s remain, and one hanging sector would then hide all other fragments of that node.
A shorter wait was not tried: it is what keeps a slow disk from making a stand-in copy all latest uploads.

**Fix.** A node reports a stall once a read has waited 4 s while no other has finished, which neither a slow disk nor one bad sector among other reads causes. It is then asked last, but still asked.
Rounds of eight syncs after the first, on seven nodes that share four cores, five rounds in each run:

| The report is used by | Round |
|---|---|
| Nothing | 7 to 17 s |
| The blend, which waits 0.1 s for such a holder and then asks a stand-in | 6 to 12 s |
| The stand-in's reader, which prefers other nodes | 5.0 to 5.2 s |
| Both | 2.2 to 2.9 s |
| Both, and the round, which sends the stand-in full copies | 0.6 to 0.7 s |

The review had expected `get_held_slices` to be the place for the fix, but that only decides when a stand-in drops its cache.

**Test.** `test_only_the_first_sync_waits_for_holders_whose_reads_hang` disables both timeouts, so that any wait for a hanging holder fails it.
