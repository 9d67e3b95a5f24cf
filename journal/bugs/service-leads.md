# Leads on access and overload that needed no change

Independent testers (models) of access, of stress and of lost fixes listed them. The verdicts are from reading, unless one names a test.

| Lead | Verdict |
|---|---|
| Without an archive, a renewal makes a deletion or `restore --replace` refuse | True, and open: `test_renewals_do_not_block_a_deletion_without_an_archive`. The ledger compares one time that renewals raise too. Renewals stop in a suspension |
| A refused `enroll` leaves files with invalid tokens | Intended. A file is on disk before its token is valid, and the next run registers it |
| `/v1/usage` briefly showed 48 uploads at a limit of 40 | Each node counts expired uploads after its own checkpoint, while others already admit new ones |
| A killed node loses the counts of its last second | The entry itself precedes the download. Counts and outcomes follow within a second, as the manual says |
| A refused read gets a retry time while other nodes are idle | [It is now bounded](lost-slice-leaves-clients-waiting.md). Peers report only their queues of uploads, which are short while a lost slice stalls all reads |
| The prefetch, a slow survivor and cold caches delay models | Matters of speed, which the manual lists |
| A node with a frozen disk grows by 800 bytes for each sync | Probably the changes that wait for its checkpoint. That node has already failed, and its exit would cost nothing more |
| A paused node logs uvloop's "Fatal error on SSL protocol" | It had no effect, and is not traced |
| The fragment scrub takes a lack of descriptors for damage | Only after `open_descriptor` has waited for 10 s, and unreadable fragments are read again |
| A shorter `history_retention_s` frees the journal up to 55 minutes late | True. The journal's size is bounded |
| One damaged block fails the export of a whole range | The sender repairs that block from another node. If none has it, more than f nodes have lost it, and the answer is `unavailable` |
| A move back into a cluster with another archive is fenced after its hand-over | It now ends before that: `test_move_into_an_archive_with_unknown_changes_ends_before_the_hand_over` |
