# A segment that was absent during a purge kept an erased upload

**Found by** an independent tester (a model) of the defaults.

**Symptom.** The file was put back before a later start. The node used it, and the status named no pending purge. Stand-ins also kept parts of erased uploads in memory.

**Cause.** The purge stored only its count, and did not know of the stand-ins' caches.

**Fix.** It also stores the segments that exist at its end. A start that finds another one with a lower number or an earlier modification time repeats the purge. The purge empties the
stand-ins' caches.

**Limits.** The newest segment, returned with a new modification time, is not recognized. Nor is any segment after a purge by 0.5.0.

**Cost.** A stand-in decodes its parts again after each purge.

**Tests.** `tests/server/test_purge.py`.
