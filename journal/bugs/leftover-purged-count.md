# A leftover count reported a purge too early

**Cause.** A node that has never purged has no `purged-count.2`, so restoring its copy over a later directory keeps the later count. When `resume` repeats the erasure, the ledger's count equals it. The node
then reports the purge as finished. Usually it has noticed the lower count and is still purging, but if the erasure comes within its first second, it never purges.

**Fix.** A node deletes the file when its directory is a copy. Only ignoring it would last until the next start, at which the directory no longer counts as one. It costs one purge after each restore.

**Test.** `test_copied_disk_does_not_trust_a_leftover_purged_count`.
