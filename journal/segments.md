# How fragments are stored

This entry describes the design up to release 0.2.0 (2098167). [grid.md](grid.md) says what replaced which part, and why.

## Problem

Every sync waits for a durable write on almost every node: 400 KB on each of five nodes, 115 KB on each of fifteen. A node
holds a day of them, about 800,000 fragments for 12,000 stores and 8 million for 120,000. It must restart in seconds, survive
torn writes and flipped bits, and free space when the disk is already full.

Fragments are immutable, are looked up by one random key, and mostly expire in the order of their arrival. That fits append-only
segment files with an index in memory.

Unless stated, figures are medians of six runs of `experiments/storage/segment_writes.py` at commit 2098167 on an otherwise idle 32-vCPU AMD EPYC
virtual machine with ext4. Runs differed by up to a factor of two.

## The write path

Microseconds per fragment of 400 KB, `fdatasync` included:

| Write mode | Alone: CPU | elapsed | In groups of 16: CPU | elapsed |
|---|---|---|---|---|
| Buffered | 434 | 981 | 217 | 433 |
| Direct I/O, with the copy into an aligned buffer | 291 | 750 | 71 | 226 |
| Direct I/O into a preallocated file | 223 | 595 | 69 | 223 |
| The product: direct I/O, checksum, index, writer thread | 1,069 | 1,542 | 270 | 414 |

Direct I/O won. It also leaves memory to the slice cache: a node would otherwise fill its page cache with fragments that it
never reads. Where `open` refuses `O_DIRECT`, the same code runs buffered.

The product's row was a surprise, and the first guess was that Python's share was to blame. It is the thread. On a busy machine
the bare write cost 240 to 370 µs, the same bare write through `run_in_executor` 810 to 880, and the whole store 830 to 1,180. Waking
another vCPU and being woken by it costs more than the write. The thread stays, because the event loop cannot wait for a disk.
Only larger groups reduce this cost, and they form by themselves under load.

Each of these was then tried alone in the real store, with a busy event loop, on a shared machine. Two series, in µs of the
writer thread's CPU for a single write:

| Change | Series 1 | Series 2 | Kept |
|---|---|---|---|
| `statvfs` before every group | 693 | 725 | |
| Its result reused for 0.25 s while more than 1 GiB is free (the base of the next rows) | 703 | 654 | only on the event loop, which asks once per sync. The writer went on into the reserve ([fault-testing.md](fault-testing.md)) |
| One `RWF_DSYNC` write instead of `pwrite` and `fdatasync` | 617 | 595 | no |
| Preallocation | 645 | 679 | no |
| Overwriting a zero-filled segment, so that no metadata changes | | 619 | no |
| Checksum in pieces, so that it never releases the GIL | 761 | | no |
| Aligned buffer in a huge page | | 639 | no |

`RWF_DSYNC` is the only gain seen twice, about 1.5% of a sync's CPU. It was rejected because one error code then stands for two
events. `ENOSPC` from a write is recoverable. Any error from a sync means that the kernel may have dropped data, and must stop the node.

| Checksum | µs per 400 KB |
|---|---|
| XXH3-64 | 18 |
| BLAKE3 | 179 |
| CRC-32 from `zlib` | 211 |

The checksum guards against accidents. The upload's BLAKE3 digest in the ledger identifies the content.

## The format

- **Every group starts in a new 4 KiB block.** A torn write then cannot damage a record that was acknowledged earlier. Records within
  a group are packed, so that small models do not cost a block each after compaction.
- **A segment has no header of its own.** One flipped bit there would cost every record. The salt is in the file name, and each record
  carries the format version.
- **After a damaged header the scan searches for the next one.** Fragments are client data and may contain a forged header, which
  could replace another client's fragment. So the header checksum is seeded with the segment's random salt and the record's offset.
- **A segment without an index file is synced and verified in full at start-up.** Writes are idempotent, so a key in the index is
  acknowledged without a write. A record with a good header and torn data, or one that only reached the page cache before a SIGKILL,
  would turn that into a false acknowledgement. This reads at most the last segment, 128 MiB.
- **Deletions are not written.** The ledger knows what is retained, so the next sweep deletes a reappearing key again.

## The index

| 2 million fragments | Bytes each | Load, µs each | Lookup, µs |
|---|---|---|---|
| `dict` | 119 | 0.75 | 1.6 |
| 16,384 buckets, each a `bytearray` of packed entries | 29 | 0.4 | 5.3 |

At 8 million fragments that is 230 MB against 950 MB. A sync looks up one key, so the slower lookup does not matter.
Opening a store of 8 million fragments in 7,000 segments took 3.9 s on a busy machine, with the index files in the page cache.
It peaked at 1 GB and kept 270 MB.

## Compaction

Punching holes would free space without copying. It was not built: it needs a block for every record, and one long-lived
fragment would keep its file forever. Instead, a segment that is half garbage is copied, so at most one byte is written for each
byte freed. On a full disk the threshold drops to a tenth, and the segments with the least live data go first.

Two cases needed care. With small models the newest segment never fills, so compaction seals it. And a full disk needs space to
free space, so copies may use `disk_reserve_bytes`, and a segment is at most 1/32 of the capacity.

On a 32 MB tmpfs, and on an overlay above it, with a reserve of 2 MB, the store was filled, a third was deleted, and compaction made
room again, three times in a row. With no reserve at all, the copies failed with `ENOSPC` and lost nothing, but only wholly deleted
segments were freed. The same holds if another program fills the reserve.
