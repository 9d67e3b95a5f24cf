# A restore in place went unnoticed without birth times

**Found by** the project's own review, and listed as a known issue.

**Symptom.** On a file system with neither birth times nor inode generations, such as NFS, a restored directory could pass as the original.

**Cause.** The marker then held only its inode number, which the file system gives to every second marker.

**Fix.** There the marker holds the change time of one of two empty files, which no program can set. Each renewal touches the one that the present marker does not name, so a crash leaves a valid marker.

**Rejected.** Refusing such file systems: sandboxed containers have them too. The marker's own change time: writing it changes it.

**Cost.** One more sync each second, on those file systems only. There, a `chown` of a stopped node's directory, or a return to 0.5.0, makes it count as a copy. It was tested with simulated system calls, not on NFS.

**Test.** `test_restore_in_place_is_recognized_without_generations`.
