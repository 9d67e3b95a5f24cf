# A directory that 0.5.0 had reused stayed wrong after the upgrade

**Found by** the developer (a model) who fixed [the reuse](disk-identity.md), as a limit of that fix.

**Symptom.** From seven nodes up, the node kept blending another index's slice, and was `ready`.

**Cause.** Release 0.5.0 deletes the old log, so no file records the earlier index. A fragment's checksum covers neither its node nor its symbols.

**Fix.** At level 1, in a cluster that has been resized and has several slices, a starting node decodes each upload from before the last resize from the other nodes, and compares its own fragment. It is `repairing`
until then, and exits at a difference. `finalize` needs every node to be ready, so the check needs no marker, and never runs afterwards.

**Rejected.** Deleting the old fragments unread: in a cluster whose machines were all replaced, that is every copy. Repairing in place: a deletion is not recorded on the disk, and the caches hold the wrong slices too.
Checking only the oldest uploads: a resize rebuilds some of them, so a clean sample proves nothing.

**A wrong first version.** The check began only once the node acted. A standby that had restarted was then never repaired, and its resize waited forever. The test of a repeated replacement showed that.

**Limits.** The node serves during the check, as it did under 0.5.0. A wrong version that it has created is replaced once a quorum confirms that its lineage does not reproduce it.

**Cost.** Until `finalize`, each start of such a node reads those uploads once from its peers. Not measured.

**Test.** `tests/compatibility/test_reused_directory.py`.
