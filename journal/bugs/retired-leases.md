# A replaced machine served a revoked token

**Found by** an independent tester (a model) of the defaults, after the manual had listed it as a limit.

**Symptom.** A machine was cut off from its peers and replaced. `client revoke` returned at once, and the machine served that token for the rest of its 60 s.

**Cause.** The ledger has one stale-read lease for each node index, and the successor's registration overwrote it.

**Fix.** At each change of the acting machine, every node keeps the previous one's lease until it ends, or until that machine reports that it has applied the change. A node that has
restarted since learns such leases from the replies to its revocation. A machine that stops acting gives up its lease. No ledger rule changes.

**Rejected.** Delaying the end of the resize: each replacement of a machine that has just died would take a minute longer. Assuming a lease after each restart: the ended resize does not tell
added from replaced machines.

**A second find.** The leases were only in memory, so a restart of all other nodes forgot them, as an independent tester (a model) noted. Each node now writes them to `retired-leases.1` before a checkpoint can have
the take-over. A start counts each from its full length. A field in the ledger was rejected, since it would stay off until `finalize`.

**A regression.** At first, a node learned of the stop only from the old machine's heartbeat, over a link that opens at the take-over. An independent tester (a model) found that in 4 of 6 clean
replacements the resize ended first, and a revocation waited 58 s. My test had held the resize in that step. The machine now announces its stop on its existing links, and nodes share what they have heard.

**A consequence.** An independent tester (a model) showed that with an infinite `max_stale_read_s`, replacing a dead machine no longer ends the wait. It cannot, since the machine may only be cut
off. The operator states that it is off by deleting that file, with a restart of each node.

**Cost.** After the take-over from a machine that does not answer, revocations complete up to `max_stale_read_s` later. A take-over blocks each node's event loop for one synced write.

**Tests.** `tests/cluster/test_retired_leases.py`.

**A rebuilt node (found by an independent tester, a model, of this fix)** had no lease of its own, so it asked no peer. After a snapshot it now asks until all have answered. Limit: a restart before its first question forgets that.
