# Healthy nodes refused reads during elections, and returning nodes deposed a working leader

**Found by** the long fault suite on nine nodes, in `int8` with seed 109, at `2b5d53a`.

**Symptom.** As four nodes failed, including the leader, two calls got "no quorum confirmed the ledger's position within 2.0 s". The run's logs are gone, and the refusal did not repeat.
So the causes below are shown, but not that they were those of that run.

**Causes.**

1. A read barrier passes through Raft's log like a commit, but its timeout was 2 s, and that of a commit 2.5 s. A stall between the two refused only reads.
2. A node asked for an election whenever a majority answered its status calls well before the leader. That also holds for a busy leader, and for a node that returns from a partition and is still connecting.
   In 37 episodes at `1bf1886`, the two longest barriers on healthy nodes, 1.4 and 1.8 s, came after the fault had ended, with six and seven requests for two or three different successors.

**Fix.** Reads have the timeout of commits. Before a node asks for an election, it reads the successor's status again, and asks only if its commit index and its leader are unchanged.

| Six kinds of episode in turn for 300 s, nine nodes on seven cores, one run each | Episodes | Requests after the fault's end | Requests withheld, in all | Refusals by healthy nodes |
|---|---|---|---|---|
| Before | 37 | 46 | | 0 |
| After | 31 | 11 | 44 | 0 |
| After, at `20ff5c8`, for 200 s | 25 | 7 | 27 | 0 |

The runs do not show that stalls became shorter: the machine's load was near 57 on 32 cores in the second. In it, a barrier of a healthy node took 2.2 s as four disks froze, including the leader's, which
the old timeout would have refused. **That run failed** `default_timeout` 44 times. The five listed syncs overlap one audit, which took 29 s instead of 6 to 12. The recorder took no resource sample for 24 s of it,
no election was requested, and syncs through the library took at most 4.1 s, which suggests a lack of CPU time. The third run, at a load of 35, had no violation,
and its longest barrier on a healthy node took 1.2 s.

**Limits.** A leader that commits nothing during the check is still deposed, and a stall of over 2.5 s still gives retryable errors.

**Cost.** An early election takes one more round trip. Without a quorum, a node that still has its peers' heartbeats answers a stale read 0.5 s later, and any node refuses a read 0.5 s later.

**Tests.** `tests/ledger/test_read_timeout.py` and `test_successor_is_asked_only_if_it_still_answers_and_its_log_is_stalled`.
