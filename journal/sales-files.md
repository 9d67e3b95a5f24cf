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
