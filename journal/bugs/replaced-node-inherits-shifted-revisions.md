# A wiped node inherited a corrupt leader's revisions

**Found by** an independent tester (a model) who followed up suspicions about the core.

**Symptom.** A member with shifted revisions led while another node was replaced. Two of three members then had the shift, and the new node served old versions.

**Cause.** The learner takes the leader's Raft snapshot. See [corrupt-etcd-index-skips-entries.md](corrupt-etcd-index-skips-entries.md).

**Fix.** A shifted member is replaced right after the start that shifted it, before its node is `ready`. A promoted learner is compared too
([histories.md](histories.md)).

**Test.** `test_member_that_skips_entries_at_its_start_is_replaced`.
