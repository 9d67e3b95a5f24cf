# Reading sales files

## Problem

A franchisee's export is whatever the till or a spreadsheet saved. A misread file is worse than a refused one,
because the forecast still looks plausible and the parameters reach other stores.

## Design

All three formats become text cells first, and one set of rules parses them. Letting polars infer types was the
alternative: it turns `007` into 7 and `1.200` into 1.2 without a word.

**A column decides, never a cell.** `01/02/2026` and `1,234` mean nothing alone. The reader keeps every date order
under which all dates are valid, and stops if the remaining ones disagree. A decimal mark needs one value that is
malformed under the other mark, in its own column or else in the other numeric one. Tempting shortcuts that I left
out: dots mean day first, and semicolons mean decimal commas. Both are usually right, and silent when wrong.

Two-digit years would make most files ambiguous, since `05/01/24` is also 24 January 2005. Read that way a month of
sales spreads over 30 years, so an order is dropped if its date range is over two years longer than another's.

**Every row is kept or counted**, with a reason and the first row number. Two reasons exist because one row can ruin
the rest: a date typed decades ahead would become the end of the history, and a barcode scanned into the quantity
field would become a product's level.

**Today is not a finished day.** The agent runs every 15 minutes, and yesterday's sales are a model input, so a
morning export would lower every forecast. Today's rows give only their prices unless `--include-today` is passed.

## What testing found

I saved one sample again in 72 CSV and 64 Excel variants, each with one change such as a delimiter, an encoding or
a title row. 60 and 53 gave the same summary at once. Most others were broken on purpose or gained a total row,
which is reported. One was a real loss: full-width digits in a price, fixed by Unicode normalization.

2,500 random corruptions of five files crashed nothing, but 171 ended in a parser error without a row number. The
cause was a quote inside an unquoted cell, which is also how shops write `TV 55"`. Spreadsheets accept that and polars
does not. Such cells are now quoted before parsing, and an unclosed quote names its row. One regular expression match
spans 1,000 regular cells, so a fully quoted file of 2.2 million rows takes 4.5 s of CPU against 3.3 s unquoted.

## Speed

Inspecting 2.2 million rows first took 10.6 s, with regular expressions on every cell. There are only 730 dates and
3,000 codes, so they now run on the distinct values, and the command takes about 4.5 s. Both times are from a shared
machine. Training dominates the cycle, so I stopped there.

## Second pass: silent guesses

The first reader took the first known header and ignored all other columns. It read revenue as units, summed two
locations and counted cancelled receipts, each with exit status 0.

**Headers have ranks, and equals compete.** Stopping whenever two known headers occur would refuse nearly every
till export, as those have both `SKU` and `Item`. So a code beats a name, and only headers of one rank with different values stop the reader.

**Known statuses are applied, and unknown ones stop.** Stopping at every status column would make each Shopify
store list its statuses, and fail again when a new one appears. Aliases alone were not enough: of 57 exports that I invented after the first version,
those with `State`, `Version`, `Trans Type`, a second location column or a `Subtotal` category were still summed.
The reader now also loads columns whose header looks like a label. What tells a category from a kind of row is that a category has one value per product.

**Subtotals are recognized by arithmetic.** `Bakery Total` and `Colgate Total` look alike, and only one equals the sum
of its neighbors in every occurrence. A category row without such a word is still read as a product, and shows as not in the catalog.

**My own additions misread files too.** A column per date summed quantity and revenue when each date had two columns,
and a row filter dropped the rows of a store that is named only once. Both came from invented exports, not from the tests.

**Encoding detection is gone.** It took a whole UTF-8 file for Windows-1252 because of one cut character, and could not tell that from Windows-1250.
Strict UTF-8 would refuse every Windows export with an umlaut in an unused name column. So invalid bytes are
replaced, and the reader asks for `--encoding` only if they are in a product code or hide a header.

Three samples saved again in 172 variants showed no wrong total. One refusal was a fault: a line break in a header cell, as
Excel writes wrapped text. The four real data sets give the same rows as before.

**Memory.** The added columns and timestamp rules first raised the peak for 2 million receipt lines from 900 to 1,109 MB. Freeing the
file's bytes early and stripping only columns that need it lowered the peak after loading from 984 to 616 MB, and dropping local times before
finding distinct dates cut their parsing from 3.9 to 1.0 s. The peak is now about 700 MB.
