# A Helm rollout stopped a second pod

**Found by** an independent tester (a model) of outside services and libraries.

**Symptom.** With pod 0 not ready, the StatefulSet controller deleted pod 2 at once.

**Cause.** With `podManagementPolicy: Parallel`, which the bootstrap needs, it waits only for pods with a higher ordinal, and it ignores the disruption budget.

**Fix.** The update strategy is `OnDelete`. `deploy/restart_pods.sh` evicts the outdated pods, which obeys the budget.

**Rejected.** A check before `helm upgrade`. It misses a pod that fails during the rollout, and would block the repair of a faulty one.

**Cost.** `helm upgrade` alone restarts nothing.

**Tests.** `tests/kubernetes/test_chart.py` checks the strategy and the budget. The script was run once by hand, with `kubectl` and the real StatefulSet and disruption controllers: it
restarted the unready pod first, and each other one only while all were ready.
