# A move of all nodes stalls on a loaded machine

**Found by** the project's tests. The upgrade of nine nodes, whose [conversion to TLS](etcd-open-after-upgrade.md) is a move, once had no quorum for 50 s and timed out.
With all nine on one core and etcd's log at level `info`, it showed again: a leader was in office for 25 s and no node's commit returned in time.

| Cause | Evidence | Fix |
|---|---|---|
| The relay posted every Raft message, one request at a time. Under load they arrived faster than that, so the backlog grew until each commit took longer than its timeout | 668 responses were still queued when the next term began | Of the messages that have accumulated, it posts only the last heartbeat and responses, and the last 8 of other types |
| The relay read `GET /members` up to the end of the connection, which etcd often closes only after 5 s. Probably its read timeout overrides Go's abort of a background read | Most relays began 5 or 10 s after their member | It reads one line. For a peer that is down it polls the port, or the missing pause would become 5 handshakes a second for each |
| Raft drops a membership change while another is pending. All dropped ones timed out together, and collided again | Up to five rounds of 2 s | A node repeats it after a delay that depends on its index |
| Before etcd starts, a moved node asks each peer in turn to release its address, for 2 s each without a quorum | Read in the code | A change of scheme skips that |
| Every node of an installation takes the kernels' lock, and numba initialized itself under it. Starts were serial, across all clusters of a test run | 0.95 s of CPU under the lock. With four clusters starting, one's last node listened 36 s after its first | numba is initialized first, which leaves 3 ms |

**Result.** Nine nodes on one core of a loaded machine, from the last one listening until all vote: 16 to 21 s in five runs. With all fixes but the first it was 24 and 62 s.

**Rejected.** Pipelined requests: if the explanation of the 5 s is right, a request that is already buffered would wait for that timeout.

**Tests.** `tests/cluster/test_raft_transport.py` and `test_numba_is_initialized_before_the_lock_is_taken`. The delay by index and the skipped release are in `tests/cluster/test_address_updates.py`.

## Two failures of `test_any_number_of_nodes_moves_at_once`

It failed in 2 of 35 runs, and two test helpers were changed for it. A second developer (a model) checked them. Neither failure recurred in 74 runs with two clusters on each core, but both mechanisms can be induced:

- A change of leader drops a read, which `Log` reports as unavailable and a node repeats. Ten transfers under reads gave one such error. The helper repeated *any* failed read, though, which
  would have hidden a stale revision, or 2.5 s without a quorum. It now repeats only the errors of an election.
- Node 0 reads through another member while its own lags, and etcd 3.4 lists members locally. After a pause of member 0, 1 of 6 lists was stale. The helper's commit makes the list current,
  and a wrong URL still fails it.
