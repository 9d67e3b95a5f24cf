# The audit log

## The problem

In a trial of 0.4.0, a full export and the download of a store's upload were logged on no node. An erasure left one line on one node, without an actor or an address.

## When the entry is written

| Option | Cost | Result |
|---|---|---|
| An actor in each ledger record | None | Downloads have no record, and every new record type must remember the field |
| After the response, in batches | None for the request | A kill after the effect loses the entry, and that is the entry that matters |
| **Before the handler, with the outcome later** | One commit | Chosen. The route table decides what is logged, so a new route is covered |

On three nodes that share three busy cores, the median of an administrator's request was 3.1 ms without an entry and 6.0 ms with one (`python -m benchmarks.access`; the second is a
download of 64 bytes). An export has thousands of pages, so equal downloads share one entry for a minute, and only the first waits for a commit.
A client's request never reaches this code, and a refused one only increments a counter.

The price is that the admin token can no longer read a stale model without a quorum.

## The bound

| Option | Result |
|---|---|
| A ring of entries | Any operator's token can push out the others' entries with cheap requests. One entry can also list 2,000 clients |
| An age | No bound on the size |
| **24 MiB, taken from the largest group** | Chosen. A group is the changes or the downloads of one token name, so `audit model` cannot displace the same token's erasures |

Groups by name alone failed in review: the owner of one federation can create any number of names, each with a small group, and so reduced every other group to that size.
In the test, 1,000 names displaced the entries of the admin token and of another federation. The largest federation is now chosen first, and then its largest group.

Shared entries had two faults. A repetition needed no commit, so the admin token read stale models for a minute without a quorum. And a success after a failed equal request changed the outcome only
with the next flush, so after a kill the log showed `not_found` for a complete download. Both now need a new entry.

A token can still displace its own entries. Any bounded log allows that or blocks all work, so each node also writes its entries to its own log.
Refusals have their own 1 MiB, and a key that a stranger cannot vary: 200 requests with different tokens, paths and headers made one entry.

A full log has 110,376 typical entries and takes 54 MiB of memory, since the entries stay encoded. Selecting a page scans the ids in 33 ms, only when someone reads it.
The entries have their own table. In the cluster's row, each checkpoint would have rewritten all of them every second.

## Ids

The writer chooses an id from its time and its node index. So it can update the outcome without a result from the ledger, a repeated record changes nothing, and `--since` is a cursor.
The ids stay below 2^53 until 2039, for readers that parse JSON numbers as doubles.

## Not done

The log is not copied to the archive, so it ends with its cluster, and a start from old disks loses its last entries. Behind a TCP load balancer the address is the balancer's, since the nodes do not speak the PROXY protocol.
