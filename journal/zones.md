# Zones

## The problem

Node i held slice i mod S. With nine nodes listed as a, b, c, a, b, c, each slice lay in one zone. The loss of a zone lost no upload, since it
is a minority, but one stand-in had to decode every latest upload while models waited. And the rule for slow nodes named every node of a zone that
is 50 ms away, so those passed on their clients.

## Placement

| Option | Verdict |
|---|---|
| Sort the members by zone in `init` | Node indexes would differ from the order that the operator gave, and a resize cannot renumber |
| Write each slice into `node.toml` | One more field that can be edited wrongly |
| Group the nodes by zone, and assign position mod S | Chosen. A zone has at most ceil(size / S) holders of a slice. Three holders span 2S + 1 positions, which exceeds a minority, since N <= 3S + 2 |

The assignment by index is kept wherever it is as even. So a cluster without zones keeps its symbols, and many can name their zones later.
Zones are ordered by first appearance, not by name, so a renaming moves nothing. Parity symbols depend on the node index, as before.

## Differing configurations

A fragment does not name its slice, so a node with another assignment would blend the wrong bytes. Three places hold `slice_by_node`:

- The ledger's state, from which the durability rule and the codecs take their grid. A checkpoint with another one is refused.
- The membership state, which is written at the bootstrap. The ledger alone is not enough: without a checkpoint, the log would be applied again with
  the edited zones.
- The handshake's HMAC, for a node with an empty disk.

They hold the slices and not the zones' names, which affect only preferences and the status. So zones can be named in a rolling restart. That
needed one more change: peers exchange their addresses, and a new zone would have counted as a move and mixed two files' zones.

The assignment is the ledger's initial state, and no record changes it. A record would add a period without a grid at the first start, and has no use
until a resize exists. Addresses and zones are still in `node.toml`.

## Distance

| Source of the round trip | Verdict |
|---|---|
| The stores' latency | It cannot separate distance from a slow disk |
| `tcpi_min_rtt` | It costs nothing, but ends at the first TCP proxy |
| A ping each second, least of the zone's last 32 | Chosen. One node with a slow link is still slow, if its zone has another. A cluster without zones sends none, and behaves as before |

Subtracting one round trip from a latency is too little, because slow start takes four for 200 KB. Subtracting five from all latencies lowers the
median too, and would name healthy nodes under load. So the limit comes from the raw latencies, and only the judged latency is reduced. That never names
more nodes than before. These alternatives were reasoned about, and not measured.

A blend prefers the own zone through a penalty, not a strict order, so that a holder that hangs is still avoided.

The kernel had no netem. `faults/delay.py` returns packets through a TUN device, so TCP and etcd see the delay, which a TCP proxy would hide from the former.

`experiments/zones/measure_distance.py` has three nodes on four cores, one of them 50 ms away, and syncs batches of eight 200 KB models for 15 s.
Each row is one run.

| Variant | Statuses that name the distant node slow | Median time of a batch | Second trips |
|---|---|---|---|
| No round trips, as before | 100% | 94 ms | 0 |
| No allowance in the rule for slow nodes | 100% | 75 ms | 0 |
| No further channels | 0% | 97 ms | 0 |
| All | 0% | 127 ms | 0 |

The allowance alone ends the wrong verdict. It made no batch faster: these clients are near every node, and those on the distant one are no longer
redirected. The further channels showed no gain at this load, and one run cannot tell whether their 30 ms are noise or more slow starts. They are
kept for the arithmetic: two channels carry at most 28 frames a second at 70 ms, and three nodes can start 80 rounds. Measure them under such a load.

## The leader

A commit takes a round trip from the coordinator to the leader, and one from there to a quorum. With zones 30, 50 and 70 ms apart, that is 57, 63 or 90 ms on average, which the
ratio of 4 for slow leaders never separates. So a leader also hands over if the round trips in the heartbeats promise 10 ms less. The gain was not measured.

## Not done

The three sequential handshakes of a link ignore the round trip. etcd's election timeout [follows it now](failure-detection.md).
The gains of the hedge delays and of the holder's longer wait were not measured separately. Nothing was measured between machines.
