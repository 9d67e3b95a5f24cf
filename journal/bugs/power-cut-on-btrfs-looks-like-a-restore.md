# A power cut on btrfs looks like a restore

**Found by** an independent tester (a model) of the core, as a lead from memory. It was confirmed in the kernel's source, and not run: the test machine's kernel has the fix.

**Cause.** The disk marker holds its own inode number and birth time, and is a new inode every second. `fill_inode_item` in `fs/btrfs/tree-log.c` of Linux 6.1 writes no `otime`, so an inode that
only the fsync log has gets an arbitrary birth time at the replay. The commit "btrfs: populate otime when logging an inode item" of 2025 fixes that, also in stable kernels.
Without it, each node would take its disk for a copy after a power cut, and a majority of them suspends all federations.

**Fix.** On btrfs an equal inode number is enough. btrfs allocates them in ascending order, and the marker's rises every second, so a copy gets it only by coincidence. ext4 reuses them at once, and still needs the birth time.

**Test.** `test_other_birth_time_shows_a_copy_except_on_btrfs`, which substitutes the file system's type.
