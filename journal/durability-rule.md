# The durability rule and the choice of code

## Problem

An acknowledged upload must survive the loss of any f = (N - 1) // 2 of all N nodes. With h nodes that have
synced a fragment, and a code that needs k, the worst case leaves h - f, so k <= h - f. The open question is k.

## Options

Bytes are multiples of the model size, computed from the layout. "Between nodes" adds the standby copy of each
slice and the blended slices that come back (see blend-placement.md).

| Code | N | k | Stored | Between nodes | Acknowledged after |
|---|---|---|---|---|---|
| Full copies | 5 | 1 | 5.00 | 5.6 | 3 of 5 |
| One spare, k = N - f - 1 | 5 | 2 | 2.50 | 3.6 | 4 of 5 |
| No spare, k = N - f | 5 | 3 | 1.67 | 2.9 | all 5 |
| One spare | 15 | 7 | 2.14 | 3.9 | 14 of 15 |
| No spare | 15 | 8 | 1.88 | 3.6 | all 15 |

Five nodes have since added a third copy of each slice, which makes their 3.6 a 4.0 ([overload.md](overload.md)).

Three replicas are not in the table because they break the rule for N > 5.

No spare is the cheapest, and a sync waits for a slice from every node anyway, so it looked free. It is not:

- A slice has a standby and a hedge costs one small request. A missing holder has no substitute: the upload is
  encoded and sent again. Under overload, spurious timeouts would then add load.
- With the spare, f lost nodes *and* a corrupt fragment on another still leave k fragments.
- With the spare, exactly f + 1 nodes down still leaves k fragments, so stale reads work without a quorum and
  without storing any cloud model. This was noticed only afterwards, and it removed a planned model cache.

So the default keeps one spare, at the price of 0.7 model sizes of traffic on five nodes and 0.25 on fifteen.

## The first failure uses the spare

The starting formula was k = healthy - f - 1. On five nodes that gives k = 1 after one failure: full copies,
twice the bytes for each peer, exactly when the cluster has lost a fifth of its capacity. The formula is now
k = min(healthy, N - 1) - f. The first failure changes nothing but the spare. A second failure during an upload
costs one more encoding.

That was right for five nodes and wrong for fifteen. Without a spare, each of 14 nodes had to answer in time, and under load the
new encodings helped to collapse the cluster ([scale.md](scale.md)). The spare now stays while k is at least 3, where it costs at most a third.

## Who checks it

The coordinator waits for k + f acknowledgements, each with the incarnation of the disk that synced it. The
state machine counts again, over current incarnations only, so an upload whose holder was wiped between its
fsync and the commit is rejected. Tests enumerate every minority up to N = 9 and sample every N up to 31.

Repair has no ledger records. Fragment i is a function of the payload and k, so node i compares the retained
uploads with its own index and rebuilds what it lacks, whatever the cause: downtime, a wipe, a rolled-back disk
or a flipped bit.

## A bug that a unit test found

The slice cache first evicted "transient" slices before the latest ones when it was full. A new upload is
transient until its record commits, so a full cache evicted every new upload at once and kept the old ones. The
bound is now plain LRU.
