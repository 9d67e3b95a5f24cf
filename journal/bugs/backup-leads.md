# Leads and known issues of the backup that are limits

The other leads on the backup have files of their own.

| Lead | Result |
|---|---|
| The scrub reads one object at a time, so 920 GB a day need over 40 MB/s | True. It is a matter of speed: a slower pass still ends, and the status shows its age. The manual says so |
| The time for which a backup is kept starts again with each `resume` | True, and [left](kept-backup-is-deleted-unnamed.md): it only keeps data longer, and the status shows the remaining time |
| The loss of the site loses up to 60 s of uploads | The stated promise of an asynchronous backup. No sync waits for the archive |
| A large backfill takes hours, and a move under load can fail to catch up | Both are matters of speed, and in the manual. The federation serves meanwhile, and a failed move leaves it in the source |
