# A reused machine served another node's slice

**Found by** an independent tester (a model) of resizes.

**Symptom.** In a cluster of seven, a replaced machine later replaced another node, with its old data directory. It took its former fragments for its own, 7 of 24 new models were wrong, and
the status exited with 0.

**Cause.** The only check of a directory's owner read the log of the generation in `node.toml`. A new generation has no such log yet, so nothing was checked. The copier compares only sizes.

**Fix.** `verify_disk_identity` runs before any write. It compares the cluster id and the node index with every log's `membership`, and refuses a `first_generation` below that in
`members.1`. Release 0.5.0 already stores those. A standby has neither file for a while, and no `members.1` until its switch, so a machine that a resize adds also writes
`members.identity.1`. The name has a prefix that 0.5.0 erases, so a return to that release leaves no stale identity.

**Rejected.** Refusing a later machine of the same node too. A node that was down during a shrink and is added again, and a cancelled replacement with the last copies of uploads, both need
their old directory. Writing the identity at the start: a start with a replacement's file by mistake would then lock the right file out, so it is written once the ledger knows the machine.

**Limits.** A directory that 0.5.0 has already reused has lost its old log, so only [its fragments](reused-directory-of-0.5.0.md) show the mistake.

**Cost.** A few small reads at each start.

**Tests.** `tests/cluster/test_disk_identity.py` saves nine directories during a replacement, and checks each with each `node.toml`.
