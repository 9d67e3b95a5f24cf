# Cluster tests failed now and then

**Found by** the project's own runs, which had listed [five such tests](../open-leads.md) without a cause.

**Attempt.** Four of them, with the rest of their files, ran three times on ten cores that other clusters kept busy: 108 of 108 passed. The move under load was not repeated. So their earlier failures were not reproduced.
A full run at a load average of 150 had 15 failures, and all but two had the first or the last of these causes.

| Cause | Symptom | Fix |
|---|---|---|
| The lock of a fixture's fixed ports was a file under `TMPDIR`. Two runs with different values used the same ports at once | "Address already in use". Worse, a test talked to the other run's cluster, and got a wrong lineage or a 401 | The lock is an abstract socket, whose scope is that of the ports |
| `make test-newest` compiled its kernels under the lock of the same cache, beside `make test` | A node logged nothing for 90 s. It was new, and showed in the first full run | It has a cache of its own |
| The source changed during the run | Nodes compiled their kernels again, or imported a mix of two commits | None. Test in a checkout of its own |

One of the two others is the pooling test, whose result depended on the processor. The last, `test_node_without_space_blocks_a_resize_until_it_is_cancelled`, timed out once in that run, and passed three times afterwards. Its log was not kept. It later passed 60 of 60 runs on one busy core, and with the second new node started at five delays around the cancellation.
The likeliest causes are the two above that delay a start: its first wait allows 120 s for nodes that may have to compile. A reading found one more: in Python 3.11 the archiver's `wait_for` could lose a cancellation, so that a removed node would not exit.
It now uses `asyncio.timeout`. Neither cause is shown.

A compilation took up to 110 s on the busy machine, against a timeout of 120 s for a node's start. CI compiled first, but `make test` did not, so in a new checkout every worker's first cluster compiled at once. It now runs `fedkin compile`.

## A reserved port was in use

Once a node of `LocalCluster` could not bind its HTTP port. The first guess was the kernel's ephemeral range, which holds these ports. It was wrong: in a namespace with 100 such ports and 30 reservations,
neither `bind` to port 0 nor `connect` got a reserved one.

But a reservation does not stop a program that was given the same port earlier, and binds it with `SO_REUSEADDR`. Two places released a port and used it later: a `LocalCluster` that resumes a kept directory, which had no
reservation while its nodes started, and the tests' S3 servers. Both now hold reservations. Between two objects of one directory, a connection in TIME_WAIT keeps each port for 60 s.
Holding the sockets until the process exits was rejected, since it leaks descriptors. The test is `test_ports_of_a_kept_cluster_stay_reserved`. The one failure left no record of the port's other user, so it is explained, not reproduced.
