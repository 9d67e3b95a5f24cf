# A restore in place went unnoticed without birth times

**Found by** the project's own review, and listed as a known issue.

**Symptom.** On a file system with neither birth times nor inode generations, such as NFS, a restored directory could pass as the original.

**Cause.** The marker then held only its inode number, which the file system gives to every second marker.

**Fix.** There `disk-marker.time` holds the change time of one of two empty files, which no program can set. Each renewal touches the other one, so a crash leaves a valid time.

**Regression.** The first fix put that time into the marker itself, which 0.5.0 then took for a copy's: a return to it suspended every federation. An independent tester (a model) of the changes found that on an overlay file system.

**Rejected.** Refusing such file systems: sandboxed containers have them too. The marker's own change time: writing it changes it.

**Cost.** Three more syncs each second, on those file systems only. There, a `chown -R` of a stopped node's directory makes it count as a copy, since it changes the same times as a restore in place. It was not tested on NFS.

**Tests.** `test_restore_in_place_is_recognized_without_generations` and `test_marker_without_generations_stays_valid_for_and_after_the_previous_release`.
