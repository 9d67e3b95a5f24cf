# Blocks instead of guessed sections

## Problem

0.4.0 decided from words and sums whether a line such as `Voids,,4` was a title or a summary. Each fix added a rule, and the tests came to
demand opposite answers for one shape: `Returns,3` above three rows is a summary in one store's export and a row count in another's.
Four known misreads remained, and a review found seven more. An appended export that repeats a day gave 30 units for 21, `Stock on hand` 155 for 15,
and another store's title in the product column 105 for 15. Weekly dates had the same fault: a week that ended five days ago and one that began then can have equal sales.

## Decision

- `titles.py` finds the rows that are no sale and have a word that no sale has in that column, and repeated headers. They start blocks.
- `blocks.py` needs one answer per label if the blocks' titles differ. A label has `#` for dates and numbers.
- `overlaps.py` asks about a store, product, date, time and receipt that two blocks have.
- `inspect` and `run` ask which day dates a week. Evaluation and the library take first days unless told: a shift that all stores share hardly affects a comparison (not measured).

Known words such as `Voids` never choose a reading. They order the answers, and add two questions: the size check, and a title in a sheet with empty cells for 0.

## Options

| Option | Result |
|---|---|
| More words and sums | Cannot work: the files in `TWINS` of `tests/forecast/test_blocks.py` each have two right totals |
| Refuse every file with titles | No misread, but category headings would be unreadable |
| Count, skip or subtract per label; refuse a skipped block with a day of its own (a 70-line prototype) | On 512 test files: all misreads ended, 31 of 491 plain readings got a question, and 22 of 125 answered readings were refused with no way on |
| The same, with the end of an excluded section as an answer (chosen) | Every section test of 0.4.0 reaches its total through offered answers. The till layouts get no new question |
| A fourth role per label, "no title" | Not built. It gives the same total as "count" until some section is skipped, so a user cannot choose. And `Sales` ends `Voids` but not `Store: South`, so the fact belongs to a pair |

The parts are independent: labels end the misreads of titles, the question about ends those of appended days, and the overlap check the double counts.

## What failed

- Comparing masked labels makes `Store 1` and `Store 2` one title, and with receipts they do not overlap. Blocks are compared by their whole text; only answers are masked.
- The date parser ignores unknown words, so `Exported 2024-03-22` passed as a date. A title is a date only if no word remains.
- A saved "replace" would let tomorrow's `Online` section replace the till's. It now holds only while replacing across headers and replacing under one title agree.
- Questions whose answers gave equal rows and equally many later questions were hidden, and a later answer then relied on the hidden one. The later options must now be the same too.
- `--count-unknown 'section title'` meant both "count every section" and "drop every day under this title". Neither is safe for a later export, so it loads and answers nothing.
- The estimate was 300 fewer lines. The prototype only judged. With answers that read every twin, nested sections, and overlaps, the three modules are as long as `sections.py` was, and the package grew by about 100 lines.

## Cost

`benchmarks/read_sales.py`, 2,000,000 rows without titles, two busy cores, one run:

| | 0.4.0 | Blocks |
|---|---|---|
| Daily CSV | 2.4 s, 351 MB | 2.2 s, 352 MB |
| Receipt lines | 7.7 s, 461 MB | 7.0 s, 446 MB |
| Ledger, until its question | 7.1 s, 452 MB | 7.8 s, 455 MB |

Category headings, summary lines, notes, a title above only the first page, and a page break within a product's day now get a question.

## Overlaps, after 55 further exports

- A saved `replace` dropped the upper half of a product's day at a page break (24 for 29). A real re-export repeats the older block's whole day with at least its units, so `replace` now needs that for 80% of those rows.
  With 100%, one late return would stop a nightly run. The share was not tuned on real files. A lone product whose second row is larger remains a twin.
- The key held the date's text, so `03/20/2024` and `3/20/2024` did not overlap (21 for 16). It now holds the parsed date and the time.
- The older export won if it had a plan row, if the prepended one had pages or the same last day, or if a correction of earlier days was appended. The direction now comes from the earliest and the latest sale.
- An export appended without its header was summed. A day whose row hashes cancel under XOR is now a question, if it has four different units. It offers no `replace`, since partly repeated days would stay unseen.

## Titles without a new word, and leading zeros

- `0018` and `#18` above another store's rows were no titles (48 for 24). They are now. A plain `18` is the twin of a page number, so it stays none.
- `Totals` above dated sums doubled the units. It is a title only without a number and directly above a known day, so page footers and empty daily totals get no question.
- `2024-03-20,,Open orders` passed as a sale without a product (164 for 24). Without a product, units that start with a word are a title, if that date has sales. `Closed` on a day without sales thus gets no question.
- `007` and `7` did not overlap (21 for 16). Always removing the zeros would let `replace` drop a distinct product, so a block with both spellings turns it off.
- A partly repeated day without a header is the twin of a second till. With receipts it is not: see below.

## Boundaries that the blocks missed

Four files still gave a wrong total without a question. Each fix ends one of them, and none adds a kind of question.

| File | Cause | Fix | Rejected |
|---|---|---|---|
| Receipts repeat without a header (36 for 21) | Only text started a block | Three receipts that recur in order start one, so `--overlap replace` applies | Extending the check of whole days: it has no answer that gives 21. One or two receipts: an item scanned twice, or two tills' alternating lines, give the same rows |
| `000101` and `101` (36 for 21) | Receipts are hashed while reading, before codes lose their zeros | Numbers are hashed without them | A second hash, to keep `007` beside `7`: 8 bytes a row |
| `Totals` above a new day (30 for 15) | Any new day made it a footer | A footer must also follow the last sale, or separate all days | "It occurs twice": so does the title of two appended reports |
| `21,,Open orders` (30 for 15) | Any word on a day without sales passed as a note | Only words that stand for 0 units do | Always asking: every store with `Closed` rows would get a question |

The last file has the shape of `21,,Closed`, so only the word can separate them. A word missing from the list, such as `Christmas`, now costs a question instead of a wrong total.

## What no rule here sees

A partly repeated day without a header, a title or three receipts; a title of only a plain number; `Totals` between a file's only two days; a few unmarked sales of a known day below a skipped section; and a dated title in the product column of a file that leaves units empty.

A second reader checked each against its twin: a second till, a page number, a footer, a further void, and a product that never sold. `UNSEEN_BOUNDARIES` in `tests/forecast/test_blocks.py` has them.
The last was no true twin for a word such as `Voids`, which a sheet with a column per date already asked about. Rows now get the same question (21 for 17 before).

## The rules of release 0.5.0

### Which rows count

- A row with negative units or a negative amount is a return. If it exceeds its day's sales, it moves to an equal sale of the last 31 days.
  On a day with a sale, a negative price below half of the product's median is a coupon and counts as 0, unless as many units were sold at that price.
- A void, cancelled or refunded sale is left out together with the row that reverses it. A status on a receipt's first row holds for its lines.
- A column is a question if it is a status or type with unknown values, has words such as `Waste`, or separates rows that differ in sign,
  size or price. Once an option names the column, further doubts are warnings. A `--where` that drops voids and keeps their sales is a question too.
- So is a column of up to six unknown words, unless it has one value for each product or day, or its header names a cashier, a payment, a channel or the like.
  Beside a column of statuses or types, one word must also fill most rows. Rows count whatever their other columns say, so check the units by each value, which `inspect` prints.
- In a report that states each date once, a row that repeats the product above is a subtotal if it sums several rows. If such rows only copy one, they are a question.
- `Bakery Total`, or just `Bakery`, is a subtotal only if it sums the adjacent rows. `--count-unknown HEADER`, with the products' header, makes it a product.

Totals, sales in the future and rows with an unreadable date, product or units are left out and reported. So are codes like `4.00638E+12`, and barcodes as units:
over a billion, or from 10,000 and 1,000 times the product's median. The file is refused if that is over half of the rows, or if over 2% of the rows, and more
than two, are unreadable sales. So is a file with a column of units whose date is unreadable, a second header with other columns, a second sheet without a header, or stray double quotes that enclose rows.
A file that ends without a line break, in a number far below its product's others, is a question.

### Titles and appended exports

A repeated header, or a row that has words and is no sale, starts a block. If blocks have different titles, each title needs one answer.
Titles above the only block, footers, totals, dates and page numbers need none. `#` stands for a date or a number, so answers hold for later exports.
A code alone in its row, such as `0018` or `#18`, is a title, except in the column of products, stores or receipts. A plain `18` is not, since it may be a page number or a sum.
`Totals` without a number is a title if the next row is a sale. Above a new day it is a footer if it also follows the last sale, or separates all days.
A word in the units column of a row without a product is a title, except `Closed`, `Holiday` or the like on a day without sales.

| Question | Answers |
|---|---|
| Are the rows under a title sales? | `--count-section Bakery` (also for notes and summary lines), `--where 'section title!=Voids'`, `--subtract 'section title=Returns'` |
| Which store is this? | `--where 'section title=Store: North'` also leaves out every other `Store:` |
| Does a dropped or subtracted section end at the next title, `(header)` or `(new day)`? | `--end-section 'Voids=(header)'`, or `--continue-section` |
| Voids or the like have 20 rows, and a quarter as many as the sales. Are all of them voids? | `--continue-section 'Voids=(many rows)'` |
| Two blocks have the same product, date, time and receipt | `--overlap replace` keeps the newer rows, and `sum` both. `replace-reports` replaces only across a header, and `replace-sections` only under the same title |

A new title is a new question. For free notes, pass `--ignore-column`, or a prefix as in `--count-section 'Cashier: *'`.
An answer applies to the whole file. `replace` asks again, as at a page break within a day, unless the newer block has at least the units of 80% of the older block's rows of those days.
`replace-reports` and `replace-sections` do not ask, so under them a product's day must not span a page break.
Three receipts that recur in the same order on one day also start a block, as a header does.
Other rows that repeat within a block are summed, but a day whose rows all occur twice, with four or more different units, is a question.
Store and product codes overlap without their leading zeros, unless one block has both `007` and `7`. They remain two codes in the result. Receipt numbers never keep leading zeros.
