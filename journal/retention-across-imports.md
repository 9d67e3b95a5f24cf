# Retention across a move or a restore

**Problem.** An upload's age is not stored. A cluster keeps time marks, which say that everything up to a position and an upload id was committed before a ledger time. An import gave
all rows new ids and positions, so all were new. A reviewer (a model) of the operations ran one client with a retention of 30 s, moved it, and saw the retained uploads double. A disk of the documented size would fill.

## Options

| Option | Verdict |
|---|---|
| Expire imported rows by `received_at_s` | A wall clock that is wrong deletes early, and a week-old backup would lose all its history of that week at once |
| Move the destination's ledger time forward, and insert the source's marks | The marks are shared by all federations, so the others would age too |
| Store an age in every row | Bytes in each of 72 million rows, and a new index to find the old ones |
| Give imported lineages negative positions | The copy of the history between nodes and the export's cursor both page by position |
| Keep the source's positions, and convert them at the end | Exact, but it needs a table from source to destination positions with 80,000 entries at 90 days, and another for a second move |
| **A short list of (key, age) for each federation** | Chosen. No row grows |

## Design

- **Uploads.** The last page has the source's marks as ages by upload id. Ids keep their order in an import, so the state machine converts them.
- **Lineages** expire by the position of the record that imported them. The importer ends a record where the age changes, and the state keeps one position for each age, rounded down to six bits. That is under 600 entries for 90 days, and as many further commits.
- **Receipts** count from the expiry of their bytes, and an import commits them before all lineages, so one horizon would have deleted all of them with the first lineage. Their `expired_position` is now the negated age, with a horizon of its own.
  They stay for 9/8 of the retention, because a lineage's age is rounded separately and its receipts must outlast it.
- Ages count on from the first time mark after the last page, which is never too early. A second export merges both lists.
- A suspended federation ignores imported ages: `resume` may repeat a later, longer retention. It takes no uploads meanwhile, so nothing piles up.
- A backup without ages gets a whole retention, as before. The new fields are optional, so the format of backups is still 1.

## Results

Peak row counts in simulated ledger time, with the real exporter and importer (`tests/transfer/simulated_nodes.py`): one sync in 20 s, retentions of 1,000 s and 4,000 s.

| | Retained uploads | Lineages | Receipts |
|---|---|---|---|
| No move | 53 | 209 | 263 |
| Move without ages | 101 | 403 | 455 |
| Move with ages | 54 | 213 | 290 |

On real nodes, 26 s after a move with a retention of 30 s, 0.4.0 retained 460 uploads and this design 227; 12 s later they had 259 and 237 (one run each, on busy cores).
Three logs of version 6 with imports and expiries, written by 0.4.0, give the same digests and horizons in both.

**Two mistakes that reading found before any run.** A repeated page after the last one could lift the lineages' horizon over the end of the import, which would have released all receipts; it is now capped.
And converting each mark by a scan of all id offsets was quadratic on the event loop.

**Not counted:** for history, the duration of the import itself. Lineages that arrive after a long interruption of a move get the age of the last one before it. Their receipts at first kept their true ages, and were deleted
before them, which one node reports as a damaged file. An independent tester (a model) found it; a receipt's age now has the same cap (`test_receipts_outlast_their_lineages_after_an_interrupted_move`).

## Closed gaps

A used sequence without a receipt was never applied if a later upload had skipped it, and no receipt after that upload has been deleted. [Three earlier attempts](bugs/old-gap-expires.md) carried the first fact without the second.
Each page now states `receipt_round_id`, read after its rows. The destination raises it by the highest round id of each age of receipts that it has deleted (`get_receipt_round_id`).
Deriving it from the uploads' ages would have been shorter, but those are lower bounds, and here an error makes a client apply an upload twice.

**Tests.** `tests/transfer/test_imported_ages.py` checks after every step of three moves that no row is deleted early, that the counts stay within 1.3 times the retention's, and that `get_receipt_round_id` covers every deleted receipt.
