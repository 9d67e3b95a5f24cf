# The sync path's reactions to failures and load

The manual describes these reactions without their constants, which no operator can set. This entry has the values of release 0.5.0.
The reasons are in [rounds](rounds.md), [lost-slice](lost-slice.md), [failover-and-hedging](failover-and-hedging.md) and [fair-shares](fair-shares.md).

A round has one upload on an idle node, and up to 128 uploads or 8 MiB on a busy one. They come from all federations, in proportion to
their `share` while there is a queue. Under load, a round that is not full waits for the previous one, and for an interval that grows with
the node count and the load, at most 0.25 s. A read or a retry is one more row of a round's blend: it recomputes the model from its lineage,
which is bit-exact on every CPU. Reads get at least a quarter of a round.

A holder keeps its slice of every latest upload in memory, so no neighbor's upload crosses the network during a sync. The event loop
handles requests and applies the ledger, and rounds run on threads. Compiled loops that never take the GIL do the sockets and TLS of
clients and peers.

| Event | Response |
|---|---|
| An input is not in memory | A blend of several federations omits that row, and the round commits without it. In a separate blend for its federation, the holder reads the input from its own disk, so the working set may exceed `cache_bytes`. It has at most four loads of 64 MiB in memory, and sums a larger row one load at a time |
| An input is not on the disk | The holder waits 0.2 s for its frame, and then declines. It never loads from a peer for a blend |
| A holder declines, or is late by 0.1 s plus three typical latencies | The coordinator asks the next one. It prefers itself, then its zone, and then the holder that has lately stored fastest |
| Too many nodes are late for durability | A second trip adds parity |
| A large upload is not durable after 2 s | It gets the time of its bytes at 5 MB/s, while a quorum of the disks syncs something every 2 s. Nodes sync at least every 8.5 MiB |
| A node misses frames, restarts or loses its disk | It catches up in four bulk streams: requested inputs first, then latest uploads. Peers compute its parity, so it receives only its own fragments |
| All holders of a slice are down, lack a committed input, report hanging reads, or blend it 4 s later than another slice | All other nodes stand in. A healthy holder that declines is first asked again for 1.5 s. Each stand-in decodes that slice of a share of the requested inputs, or of all latest uploads if no holder is reachable, and blends one part of it for all models. Decoded bytes stay in memory, in up to half of `cache_bytes` more, and never count toward durability |
| A node stores 2.5 times more slowly than the others, beyond what its zone's distance explains | The status names it, and it passes on its clients and etcd's leadership |
| A blend is unfinished 1 s after its round began (2 s for several federations), or no holder can blend | The upload is committed, and the model follows as its own record. After 4 s the client gets `model_pending`, and fetches it. Retries and reads join a late blend, and the node keeps its result for 20 s, up to 128 MiB in all |
| A federation has six unfinished blends on a node | Its uploads are only stored, and their models wait as reads. Its separate blends have their own connections, for four federations at a time, and occupy no round. While four run on a link, a round of one federation is blended from memory, like one of several |
| A node has over 32 separate blends | Only federations without an unfinished blend start one, and above 64 none does. The other uploads are only stored, and their models wait as reads |
| Every node is late | A node sends at most 10 further blend requests a second, and delays a round while the previous one waits for a processor |
| A model's inputs have several shapes | Their slices do not line up, so the coordinator converts whole payloads and blends them, outside the round. Up to five nodes it has them in memory, and otherwise it decodes them from the fragments |
| More uploads arrive than a node can take | It redirects clients to a shorter queue, and then refuses them with `Retry-After` |

A coordinator's replica may lag, so the state machine commits a model only if no neighbor has been revoked or erased and the settings
are unchanged. Otherwise the upload is committed, and the model is blended again.

No event removes a neighbor from a model. A node is unreachable once its connection closes, or after a silence of three times the longest recent gap between heartbeats, from 0.5 to 2 s.
The timeouts derive from the promised 5 s and the heartbeat of 0.1 s
(`server/timeouts.py`), and those towards etcd from `election_timeout_ms`.
