# One runner for background jobs

**Problem.** In 0.5.0, each job that one node does for the cluster had its own election: the rollback driver, the backups, the archiver, the release of old inputs, the steps of a resize and the trim of the log.
Each chose the first node that passed its own list of health flags, and none looked at whether the work advanced. Every list was wrong for some fault:

| Fault | Result |
|---|---|
| All disks full | The rollback's list excluded every node. A pending rollback stops the expiry, so the disks stayed full |
| One frozen disk | No list had a flag for it. The node kept its jobs, and their steps neither ended nor failed |
| One full disk | The backup's list lacked the flag that the rollback's had |

**Options.**

- More flags. Each fix that the testers proposed missed the next fault, and a flag that is set on all nodes stops the job everywhere.
- A lease in the ledger. It needs a new record, which a cluster cannot use before `finalize`, and `finalize` is refused on full disks. A node with a frozen disk also still renews a lease.
- A timeout for each step. It turns a hang into an error, but leaves the job on the same node.

**Decision.** `server/runtime/jobs.py` ranks all serving nodes for each job, by index or by a rendezvous hash of the federation, as 0.5.0 did. The first runs it. Every node watches a value of the replicated state that changes when the job advances,
and the node of rank k joins after k timeouts of 10 s without a change. It keeps the job until another node advances it between its own steps. No flag excludes a node; `has_quorum` only moves one back, which saves a timeout.
Nothing is sent between nodes, so it works beside 0.5.0. It relies on what each job needed already: the ledger and the archive reject a duplicate.

An exception is kept with its job's key, logged once as `job_delayed` or `job_failed`, and retried. The runner cancels no step, since a cancelled checkpoint would release its lock while its thread still writes.

**Cost.** A job that is slow but healthy, such as the search for the sources of a very large rollback, runs on one more node after each 10 s. A fault that a flag used to announce now delays a job by up to 10 s for each failed node before it.

**Tests.** `tests/server/test_jobs.py` and `tests/replacement/test_completion.py`.

**The elections that stay.** A step of a resize needs only a commit, which a node with a quorum can make. A second node with another view of the peers would suspend what the first has started.
The trim of the log runs before a node serves, and the ledger does not show its progress. So the node of rank k repeats it every k minutes.
