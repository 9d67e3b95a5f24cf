# One federation's damaged record stopped every backup, and a start

**Found by** independent testers (models), whose parts were the code against the documents of its dependencies and a review of the causes.

**Symptom.** One flipped bit in an idle federation's control record stopped the others' backups and all restores. After a start of all nodes, nothing was served.

**Cause.** The chain's error became the node's `archive_error`, which excluded one node after the other from all backups, and failed the check at a start.

**Fix.** No flag excludes a node from a backup. A start suspends only the federations whose chains are damaged, and `resume --trust-credentials` claims them again. If all chains fail, the start still waits, since the whole archive may be outdated.

**Not changed.** The status still shows the error, which names the object, as the node's.

**Test.** `test_damaged_record_stops_neither_another_backup_nor_a_start` in `tests/archive/test_independent_federations.py`.
