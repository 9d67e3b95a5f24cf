# A sender whose disk hung held up a rejoining node for half an hour

**Found by** an independent tester (a model) who read the code. It was shown in process only.

**Symptom.** A node that needed a snapshot of the ledger waited 1,800 s for a peer whose heartbeats went on.

**Cause.** The request's timeout must cover the export of the largest ledger, and nothing reported progress.

**Fix.** During an export, the sender syncs its data directory every 5 s. If that takes 30 s, it fails the request, and the requester asks the next node.

**Test.** `test_export_fails_while_the_disk_hangs_but_not_while_it_is_slow`.
