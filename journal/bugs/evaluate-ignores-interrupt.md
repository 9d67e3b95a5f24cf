# `fedkin evaluate` went on computing after Ctrl-C

**Found by** an independent tester (a model) who tested the operator's tools.

**Symptom.** With more jobs than CPUs, the command did not exit within 40 s.

**Cause.** A pool's worker returns `KeyboardInterrupt` as its job's result and takes the next job, which `cancel_futures` cannot cancel. The JAX callback that
[first-use.md](../first-use.md) blames was a wrong guess.

**Fix.** `start_workers` terminates its workers when its block ends with any exception.

**Test.** `test_interrupt_ends_running_and_queued_jobs`.
