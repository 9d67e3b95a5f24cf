# A late copy gave up a member that the cluster needed

**Found by** an independent tester (a model) who tested the changes to histories and moves. It came with the history ids ([histories.md](histories.md)); 0.3.0 recovered.

**Symptom.** All three disks were copied. One copy's etcd data was damaged, and an intact one started 15 s late. No node ever became ready.

**Cause.** A late disk abandoned its member once a quorum had *chosen* the history, which does not mean that their members can run. Reading on showed three more:

- A late disk needed a quorum of the history to learn of it. One founder and the late disk could not replace the other founder's lost disk.
- A single copy beside two original disks abandoned its member although one of those could not run. It could then found no history either.
- If two of five copies proposed at once, a copy that was a founder of neither proposal kept the tie from being broken. This one was never run.

**Fix.** A late disk has acknowledged nothing in the new history, so to Raft it is a lagging follower. It is still replaced if the others have a quorum, because it
may have applied entries of its last second that the founders lack. If they have none for 10 s, and no peer has seen the disk run since, it resumes its member.
One founder that has run is enough to name the history, unless it has seen a later version of the disk: that is a second restore. A single copy stays a copy until the other members have a quorum.

**Cost.** Resuming a disk with such extra entries [was a bug](resumed-disk-with-extra-entries.md). So was [a second restore of the late disk](second-restore-of-late-copy-loses-uploads.md).

**Test.** `test_late_copy_keeps_its_member_if_the_etcd_of_a_founder_cannot_start`, `test_late_disk_and_one_founder_replace_the_disk_of_the_other_founder`,
`test_copy_can_still_found_a_history_after_it_has_met_two_nodes_without_a_quorum`, `test_proposals_are_merged_although_one_copy_is_a_founder_of_none`.
