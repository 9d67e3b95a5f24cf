# A restore in place went unnoticed on a file system without birth times

**Found by** an independent tester (a model) of the core, by reading.

**Symptom.** On ext4 with 128-byte inodes, 10 of 20 restores with `cp -a` into the data directory were not recognized, so nothing would have been suspended. That run used the marker's functions alone, without a node.

**Cause.** The [disk marker](rsync-restore-is-not-detected.md) was only its inode number there, and the renewals alternate between two numbers.

**Fix.** Without a birth time, the marker holds the inode's generation as the fraction of the time 0. None of the 20 was missed then, and the marker stayed valid across a remount. An earlier marker without it is still accepted.
The time of such a copy is unknown, and now counts as recent: a late copy [waits for all founders](second-restore-of-late-copy-loses-uploads.md), where it used to skip that check.

**Limit.** A file system with neither, such as some NFS servers, can still miss such a restore. It then acts as a [rollback](file-system-rollback-serves.md).

**Tests.** `test_restore_in_place_is_recognized_without_birth_times` and `test_earlier_marker_without_a_birth_time_shows_no_copy`, which substitute the two system calls.
