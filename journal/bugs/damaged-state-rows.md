# Two nodes with one damaged row each discarded the ledger

**Found by** an independent tester (a model) who retried earlier fixes with other triggers.

**Symptom.** The third node was wiped. Both senders exited at its request for a snapshot, moved their ledgers away, and started empty. No node served again.

**Cause.** Nothing reread the state's rows, and their damage ended the process whose memory had the only intact copy.

**Fix.** A damaged row now makes the next checkpoint rewrite the whole state from memory. A scrub reads all rows in short transactions, at `scrub_bytes_per_s`. This also heals a single node.

**Rejected.** Rewriting only the damaged row: its key or the index may be what is damaged.

**A regression.** The first scrub asked for the rewrite after any damage. An independent tester (a model) zeroed a sector on a single node: the rewrite met that page, and ended the only process
that could still write a backup. The rewrite then began only if `quick_check` passed, until [it covered pages](unparsable-ledger-page.md). The same tester found that the row of `client_generation` stayed damaged: SQLite skips an UPDATE that its
cached page already has. My test had changed that row through SQLite, which empties the cache. It is now deleted and inserted.

**Limits.** Damage that no scrub has reached before a restart needs a peer.

**Cost.** The repair is one transaction of the state's size. The scrub's reads were not measured.

**Tests.** `tests/ledger/test_state_repair.py`.
