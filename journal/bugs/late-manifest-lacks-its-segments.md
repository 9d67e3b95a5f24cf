# A manifest that arrives after its timeout lacks its segments

**Found by** an independent tester (a model), by reading. It is reproduced with a store that delays the write, and is open.

**Symptom.** All writes of a manifest fail, one arrives later, and the site is lost before the next step. The restore takes that manifest, and reports its uploads as lost. `resume` needs `--accept-missing`, and their clients get the initial parameters.
The previous manifest's uploads are restored, so nothing that the backup had confirmed is lost.

**Cause.** A failed step deletes its objects, so that retries cannot fill the archive. A late manifest then looks like a confirmed one whose segments are lost.

**Fixes that were rejected by reading.** Keeping the objects of every failed step fills an archive whose writes keep failing, and keeping only the last step's narrows the window without closing it.
A restore that skips a manifest with a missing segment would drop the intact uploads of a confirmed one.

**Test.** `test_manifest_that_arrives_after_its_timeout_does_not_damage_the_backup` is a strict xfail.
