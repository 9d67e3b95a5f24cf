# A paused writer's manifest displaces the confirmed one

**Found by** an independent tester (a model), by reading the fixes of the continuous backup.

**Symptom.** A node paused before it wrote a manifest, and another took over and confirmed one with the same number. The first then wrote its own. A restore took that one, and lacked the later uploads, while the status had shown no lag.

**Cause.** Among manifests of one number, a restore chose the one with the fewest missing objects, and then by name. The late one can have all of its objects.

**Fix.** The later round decides such a tie. An overtaken writer also deletes what the confirmed manifest does not list. It cannot just delete its own objects: a repeated commit is rejected too if the first attempt was applied and has a successor.

**Test.** `test_manifest_of_a_paused_writer_displaces_no_confirmed_one` in `tests/archive/test_backup_faults.py`.
