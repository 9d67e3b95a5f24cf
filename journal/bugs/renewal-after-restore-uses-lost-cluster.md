# A renewal after a restore renewed the lost cluster

**Found by** an independent tester (a model) of the defaults.

**Symptom.** The nodes loaded the other cluster's certificates, and the next one that restarted could not rejoin.

**Cause.** `--directory` defaulted to `fedkin-cluster`, whatever `FEDKIN_ADMIN_FILE` named.

**Fix.** The commands that change an existing directory refuse the default if its admin token is not that of `FEDKIN_ADMIN_FILE`. `renew` names the directory.

**Rejected.** Taking the directory from the variable, which would silently redirect existing scripts.

**Limits.** A named token does not tell its cluster. A node cannot reject a wrong certificate, since etcd reads the files itself.

**Tests.** `tests/cluster/test_cluster_commands.py`.
