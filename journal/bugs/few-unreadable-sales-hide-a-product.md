# Under 2% of unreadable rows could hide a product or the latest days

**Found by** a developer (a model) who listed the known bugs.

**Symptom.** A product whose code a spreadsheet had rounded left the order, and the latest days with damaged dates counted as closed. The exit status was 0.

**Cause.** The limit of 2% applied only to the whole file, of which two weeks of a two-year history are less.

**Fix.** A file is also refused if three or more unreadable rows are over a quarter of a day's or a product's rows in the last 28 days. A row without a readable date has that of the row above.

**Rejected.** Refusing every unreadable sale would stop a store for a typing error of last year. Scattered ones are still left out and reported.

**Test.** `test_few_unreadable_sales_are_refused_only_if_they_hide_a_recent_day_or_product`.

## A regression in files that are sorted by product

**Found by** an independent tester (a model) of the store agent's fixes.

**Symptom.** An unreadable date on each product's oldest row made the file be refused, which 0.5.0 reads. With descending dates, an unreadable latest day was not refused.

**Cause.** The row above a product's first row is the other end of the previous product's dates. The same holds for departments and stores.

**Fix.** The rows before a product's first readable date take the date of the row below.

**Rejected.** Taking the date from the product's own rows would spread a lost day of rarely sold products over many days, so that none exceeds the limit.

**Test.** `test_unreadable_date_is_refused_only_if_it_is_recent_in_any_row_order`.
