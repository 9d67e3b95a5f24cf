# A failback drops the successor's uploads

**Found by** two independent testers (models). One read the fixes of restores, and the other ran an operator's procedures.

**Symptom.** After the loss of a move's destination, or of a cluster that had taken over, `suspend` and `resume` in the former owner served its old copy. The archive
had the later uploads, and deleted them a week later.

**Cause.** `resume` compared the copy with the chain of credentials, and never with the continuous backup.

**First attempt.** The command printed advice. It appeared also if nothing was missing, no script read it, and plain HTTP did not get it.

**Fix.** The node reads the latest manifest. If another cluster wrote it, and the copy lacks its last upload or has another receipt for that sequence, `resume` is refused,
and names the restore that keeps the uploads. `--accept-missing` gives them up. Counts of uploads would not do, since both copies can have grown.

An older file or snapshot of the owner's own disks gets no such refusal: the operator has chosen that state, and states it with `--take-over` or a training option.

**Test.** `test_former_owner_does_not_serve_without_the_uploads_of_its_lost_successor` in `tests/transfer/test_outdated_copies.py`.

**Cost.** A listing of the backups and one manifest for each plan of a copy that has served. Not measured.

**Another trigger.** An independent tester (a model) who read this fix restored from the archive while the owner still served, and resumed later. That is now refused too if the same backup has grown.
`test_standby_does_not_serve_without_the_uploads_since_its_restore` shows it.

**Two more triggers,** found by independent testers (models) who read that fix and ran an operator's procedures. Both were exemptions that guessed the operator's choice.

| Trigger | Wrong guess | Fix |
|---|---|---|
| The owner began another backup after the standby's restore | A copy of an earlier backup was chosen with `--previous` | The import records which backup `--previous` has skipped, and only that one is exempt |
| The successor started from copies of the owner's disks | A backup with this cluster's id is its own later state, which a rollback has undone | It is another cluster's if its `restore_count` is higher |

The tests are that one and `test_former_owner_does_not_serve_without_the_uploads_of_copies_of_its_disks`. A node of 0.5.0 drops the skipped backup's index, and after its upgrade asks for `--accept-missing`.
So does a snapshot from before two later starts from copies. Two copies of the same disks are still not told apart.
