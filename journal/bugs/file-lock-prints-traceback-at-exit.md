# A lock that was held at the exit printed a traceback

**Found by** reading the output of a failed CI run.

**Symptom.** A process that ended while it held the lock of a data directory printed `ImportError: sys.meta_path is None`. A node that stops on SIGTERM did not.

**Cause.** `FileLock.__del__`, which releases a lock after a `KeyboardInterrupt`, imports `fcntl` on use. No import works while the interpreter shuts down.

**Fix.** The finalizer does nothing then, since the operating system releases the lock. A first test on a stopped node passed without the fix, and was replaced.

**Cost.** None.

**Test.** `test_exit_with_a_locked_data_directory_prints_no_traceback`.
