# Three Parquet types were refused or misread

**Found by** an independent tester (a model) of the client and the store agent. Release 0.5.0 has the same code for all three.

| Symptom | Cause | Fix |
|---|---|---|
| A `Duration` column, even an unused one, made the file unreadable | Polars has no cast from it to text | It is read as a time of day, which is how pandas holds an SQL `TIME` |
| The code 731 of a `Decimal(18, 2)` column did not match a catalog's `731` | Its text is `731.00` | Open: the fix was undone |
| Days since 1970 were dates in 1956, with exit status 0 | Excel's serial numbers lacked the lower limit of 1970 that other dates have | They are unreadable dates, so the file is refused |

**Rejected.** Removing `.00` in the reader would change the fingerprint of a catalog that was registered from such a file.
Reading small numbers as days since 1970 would be a guess.

**Failed attempt.** The catalog's last comparison ignored decimals that are all 0. An independent tester (a model) of the late client fixes showed that the new code `5.000` was then added to product `5`, without a warning: an order of 777 for 70.
That is worse than the old bug, where the product is forecast on its own and reported, so it is undone (`test_code_with_zeros_after_a_dot_is_another_product`).
A right fix needs the column's type at the comparison, which gets only a text. Until then, export the codes with the same type in both files.

**Limit.** From 2040, days since 1970 are valid serial numbers again.

**Tests.** `test_parquet_duration_is_an_unused_column_or_a_time_of_day`, `test_parquet_code_of_a_decimal_type_matches_the_same_integer` (expected to fail), `test_days_since_1970_are_not_read_as_excel_dates_of_the_1950s`.
