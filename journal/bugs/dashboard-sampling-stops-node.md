# The dashboard's CPU sampling stopped nodes

**Found by** an independent tester (a model) who checked whether the fixes of earlier releases still hold.

**Symptom.** With `/proc` mounted with `hidepid=1`, every unprivileged node exited at its start with "AccessDenied: (pid=1)". An idle node that could not open a file for 2.5 s exited too, which was a bug of 0.3.0 that had returned.

**Cause.** Two mistakes. The metric found etcd with `psutil.Process.children`, which reads every process of the machine. And the HTTP layer's periodic tasks ran in the node's task group, so any exception in one of them was fatal.

**Fix.** `EtcdProcess` knows its own pids, which also counts the second etcd of a resize. The capacity, activity, signals, quota, audit and load tasks run under the [job runner](../job-runner.md), which logs an exception and starts the task again.
Each is wrapped by itself: `asyncio.gather` does not cancel the others after an exception, so a restart of the whole group would have run them twice.

**Cost.** None measured. A failing task leaves its figures outdated, and logs `job_failed`.

**Tests.** `tests/server/test_shortages.py`.
