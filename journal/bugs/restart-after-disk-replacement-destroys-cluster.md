# On etcd 3.6, a restart after a disk replacement ended the cluster

**Found by** an independent tester (a model) who read etcd's source.

**Symptom.** Every member panicked with `failed to nodeToMember` at every start.

**Cause.** A replacement retires the old member by changing its URL, and gave the learner the freed one. When 3.6 replays its log, it skips the update of a member that
was removed later. The learner's addition then fails with `peerURL exists`.

**Fix.** The learner's URL has a random user name, as in `https://learner-1a2b3c4d@host:port`, so its addition depends on no earlier update. etcd compares URLs as text,
and ignores the user. After the promotion the URL becomes the plain one; if a replay rejects that update, nothing panics. In a log that 0.3.0 has written, the node changes
the spelling of that URL before it starts 3.6 ([wal-edits.md](wal-edits.md)), which also revives a cluster that already panics. Releases 3.5.0 to 3.5.2, which etcd's changelog says can lose
writes when killed, are now refused.

**Test.** `test_cluster_restarts_after_a_replacement_whose_learner_had_a_url_of_its_own`, `test_release_that_loses_writes_in_a_crash_is_refused`. The restart was also
run on 3.6.18, built from source. `test_cluster_restarts_after_a_replacement_by_release_0_3_0` failed on 3.6 without the edit, and passes on 3.4, 3.5 and 3.6.
