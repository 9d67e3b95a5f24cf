# A moved node that had missed a replacement could not reach the new member

**Found by** an independent tester (a model) of the core.

**Symptom.** One of five nodes was down while two others replaced their disks. Then all moved, and the remaining two started on empty disks. The three intact nodes never formed a quorum.
The test showed that moving the lagging node alone is enough.

**Cause.** The [relay](restart-after-move-ends-relay.md) took both member ids from the local list. The lagging member listed ids that no longer existed, and the others sent to its old address.

**Fix.** The sender's id comes from the sender's own list, and a member knows another only if both the id and the address match. Relayed messages carry `X-Server-From` and `X-PeerURLs`,
from which etcd learns where to answer a member that it does not list yet.

**Test.** `tests/cluster/test_member_changes.py`: `test_moved_node_that_has_missed_a_replacement_forms_a_quorum_with_the_new_member`.
