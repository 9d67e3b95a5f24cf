# A power loss after a compilation failed every later start

**Found by** an independent tester (a model) of outside services and libraries.

**Symptom.** Over 330 of 354 cache files were empty, and each start printed only "Aborted!".

**Cause.** numba renames its files without a sync, and catches only `OSError` when it loads them.

**Fix.** A subclass of numba's cache file syncs before the rename, takes any failed load for a miss, and ignores a failed save.

**Rejected.** A marker of completion, with deletion of the cache: several processes share it, and kernels also compile on import.

**Cost.** One sync for each file at a compilation. The subclass applies to all numba caches of the process, and depends on private names.

**Tests.** `tests/server/test_kernel_cache.py`.
