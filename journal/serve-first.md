# Serving before the history

## The problem

An import sent every upload in id order, then every lineage, and only then let the federation serve. At 12,000 clients and 72 million syncs that
extrapolated to 3 to 5 hours, although serving needs only the clients and the inputs of their current models.

## The design

An export now has a *base*: an upload id and a position. Pages begin after it, and carry the earlier uploads that their clients require. The rest is the
*backfill*. Files, moves and [the archive](continuous-backup.md) feed the same two importers. The alternatives were rejected on reasoning.

| Question | Option | Verdict |
|---|---|---|
| Which ids do late rows get? | New ones, in log order, as before | Snapshots would need no change. But retention follows ids and positions, so every old row would start its retention again, and a move would double the disk use |
| | **A reserved range** | Chosen. A node that installs a snapshot widens its gap to that range if it has missed a record of the backfill |
| Which uploads come first? | One list, computed at the base | A model that commits later can list an upload that was displaced just before the base |
| | **Those of each page's clients** | Chosen. The ledger keeps their ids until the end, since a second row could displace the fragments that a model refers to |
| How do old rows reach the nodes? | Each node adopts the history's sealed files | Faster, but it needs its own durability rule, a record of who has which file, and a second path for uploads with payloads |
| | **Through the log** | Chosen. The state machine filters erased and expired rows at one position on all nodes. The cost is that all history passes through etcd once |
| Where do old lineages get positions? | One for each age | At 90 days, up to a million rows would share a key, and the history reads a key's rows together |
| | **Empty records first** | Chosen: one for each age and each 32,768 uploads, at most about 4,700 |

`receipt_horizon` stands still during a backfill, since a receipt could otherwise expire before the lineage that lists it has arrived. A lookup reads the
backfill's flag *before* it searches, because the backfill can end between a miss and the check.

A move confirms only after its backfill, so the source keeps exporting and refuses its deletion meanwhile. That would have fired `FedkinMoveUnfinished` in
every long move, so the alert now ignores a move whose pages advance.

## Limits

- Only a file's `restore` command has the file, so it runs until the backfill ends, and `resume` has to run beside it.
- The backfill has no rate limit beyond its few concurrent batches.
- A federation with a pending backfill cannot be moved or backed up to a file.

[continuous-backup.md](continuous-backup.md#measurements) has the measured times.
