# Three Parquet types were refused or misread

**Found by** an independent tester (a model) of the client and the store agent. Release 0.5.0 has the same code for all three.

| Symptom | Cause | Fix |
|---|---|---|
| A `Duration` column, even an unused one, made the file unreadable | Polars has no cast from it to text | It is read as a time of day, which is how pandas holds an SQL `TIME` |
| The code 731 of a `Decimal(18, 2)` column did not match a catalog's `731` | Its text is `731.00` | The catalog's last comparison ignores decimals that are all 0 |
| Days since 1970 were dates in 1956, with exit status 0 | Excel's serial numbers lacked the lower limit of 1970 that other dates have | They are unreadable dates, so the file is refused |

**Rejected.** Removing `.00` in the reader would change the fingerprint of a catalog that was registered from such a file.
Reading small numbers as days since 1970 would be a guess.

**Limit.** From 2040, days since 1970 are valid serial numbers again.

**Tests.** `test_parquet_duration_is_an_unused_column_or_a_time_of_day`, `test_parquet_code_of_a_decimal_type_matches_the_same_integer`, `test_days_since_1970_are_not_read_as_excel_dates_of_the_1950s`.
