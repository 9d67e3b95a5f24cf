# What the agent does with unfinished input

## The running week

A weekly export in mid-week has a last row of three days, which looked like a fall in demand. Leaving out every week
whose date is less than seven days old was my first idea. It is wrong for a file that labels weeks by their last day:
the store would lose its newest complete week, and half of a 14-day forecast would lie in the past. So a header that says
"start" or "ending" decides. Under `date` or `week`, and for a file whose modification time lies within its last week,
the total decides: is it nearer to a usual week, or to the share of the days so far? On the sixth day the two differ
by a seventh, so noise can keep a running week or drop a complete one. I did not measure how often.

## Half-written exports

| Option | Catches | Misses |
|---|---|---|
| Wait until the file is unchanged for 1 s, and check again after reading | A writer that is active | One that stalled or died |
| Refuse a CSV file that ends within a row | Most cuts at a buffer boundary, also in the first cycle | A cut at a line end or in the last number |
| Compare with the last accepted export | Both of those | The first cycle, and a loss of under 5% of the products |

All three are used, since each misses what another catches. The comparison keeps each product's last sale date. A file sorted by product loses whole
products and one sorted by date loses the last days of all, and both move that date backward. A rolling window does not.
A file sorted newest first keeps those dates, so the row count is compared too.

A chain that drops delisted products from its export must not stop every store for good. Accepting a file that has not
changed for an hour would also accept the remains of a crashed export. The agent instead accepts when an export with a later
date has the same reduced range. The rule's first victim was `benchmarks/store_cycle.py`, whose Excel file has half the rows of the file before it.

## Slow links

Writing a forecast before every sync would cost each cycle a second forecast, and a first cycle a second training. So the
request runs on a thread, and only after 2 s without an answer does the agent forecast alone.

## Damaged Parquet files

I expected that catching polars' `PanicException` was enough. Flipping the bits of a 60-row file one by one, in eight runs, gave over
300 panics, and two runs ended in an abort: `memory allocation of 2305843009213693944 bytes failed`. An Excel sheet with one stray
cell in its last corner aborts in the same way, at 550 GB. Both formats are now parsed in a child process, which costs about 0.4 s of CPU. Sending the cells back as
categories did not lower the peak memory (443 and 456 MB against 456 and 444), so they travel as strings. A flipped bit that yields
another valid value cannot be noticed, since polars writes no page checksums.

Keeping the sales rows for a possible change of the shared catalog raised a cycle's peak to 1,016 MB, so they are freed before training.
