# A flipped bit in a superseded object blocked every restore

**Found by** an independent tester (a model), whose part was the archive, backups and moves.

**Symptom.** `restore --from-archive --replace` deleted the serving federation, and was then stuck on an old manifest whose rows later ones superseded. A damaged last manifest was skipped silently.

**Cause.** The restorer let any unreadable client page end the step, and the deletion preceded all reads but two.

**Fix.** A damaged page is skipped if later ones have every client. Otherwise a client keeps its earlier row, or starts anew under the id that the chain has, and the restore reports that. The definition has a copy. `--replace` reads the whole backup first, and refuses one that is damaged, incomplete or over 60 s behind.

**Rejected.** Going back to the last manifest before the damage: nothing precedes the first page, which has the only rows of offline clients. Checking only the required uploads: the replacement would delete the last copy of an older one.

**Cost.** A replacement reads the backup twice. `--accept-missing` skips the first read.

**Test.** The first three of `tests/archive/test_damaged_restores.py`.
