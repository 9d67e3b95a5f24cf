# A damaged page of the ledger was only logged

**Found by** an independent tester (a model) of the fixes of the cluster.

**Symptom.** A page of `ledger.sqlite` was zeroed. The node repeated `ledger_unreadable`, and `cluster status` exited with 0. The next write that met the page stopped the node, and a single node did not start again.

**Cause.** The [repair from memory](damaged-state-rows.md) deleted and inserted rows, for which SQLite must parse the damaged tree.

**Fix.** A complete checkpoint builds a new file, with the list of the history's files and its gap, and copies it over the old one with SQLite's backup API. That is one transaction which parses no page, and open readers keep their
snapshots. The scrub, an export and a write all ask for it. The scrub also runs the integrity check that a start would. The node is `repairing` until the rewrite.

**Rejected.** Renaming a new file over the old one: the write-ahead log and the open readers belong to the old inode, and three files cannot be swapped atomically. Building the copy in memory: each client takes a page.

**Limits.** The backup reads each page before it overwrites it. So a rewrite begins only if a trial copy reads the whole file. With a lasting read error or a damaged header the node stays `repairing`, and stops at a write that meets it.

**Cost.** The scrub reads a file of up to 256 MiB twice in each pass, at the same rate. A repair needs free space of twice the file's size. Neither was measured.

**Tests.** `test_page_that_cannot_be_parsed_is_rewritten` and the four that follow it in `tests/ledger/test_state_repair.py`.
