# A second restore revives a token of a federation without an origin

**Found by** an independent tester (a model) who tested upgrades.

**Symptom.** A federation of release 0.2.0, without an archive, was restored into a second cluster, had a client revoked there, and was restored into a third.
The token worked again.

**Cause.** Without an `origin_id` the saved state is named after its cluster, and `resume` read only the files of its own cluster and of the backup's.

**Fix.** It merges every state of that name that has one of those clusters, the same import source, or a token in common with the federation, as the archive
does.

**Test.** The end of `test_federations_without_an_origin_can_share_an_admin_path` in `tests/transfer/test_without_archive.py`.

**Not done.** Giving such a federation an id once would not reach its existing backups, which need this matching anyway.
