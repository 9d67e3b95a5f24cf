# Verdicts on the last leads of the core

Each test failed without its fix.

| Lead | Verdict |
|---|---|
| One node answers "restore a backup" for a lineage whose erased input has expired | [Shown after a move, and fixed](bugs/moved-lineage-asks-for-a-restore.md) |
| EIO at a start is reported as a full disk | [Shown and fixed](bugs/write-error-at-start-reported-as-full-disk.md) |
| A peer behind the trim point counts as having the whole history | [Shown, and open](bugs/peer-behind-the-trim-point-counts-as-whole.md) |
| A nearly full stand-in is not replaced | [Shown and fixed](bugs/nearly-full-stand-in-is-not-replaced.md) |
| A node repairs into a segment that it cannot read | [Shown in the store alone, and fixed](bugs/repair-into-an-unreadable-segment.md) |
| A stand-in copies while all live holders are merely behind | Refuted as a bug, for 1,000 clients of 20,000 parameters and 64 concurrent syncs on nine nodes. With a slice's last holder 1,000 uploads behind, one other node copied each upload once. A sync of all clients took 11.4 s instead of 11.1, the longest 1.3 s, and none failed. That is one run, and no larger fleet was measured |
