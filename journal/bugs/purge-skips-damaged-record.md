# The purge skipped a damaged record

**Found by** an independent tester (a model) of the storage.

**Symptom.** A record with one flipped bit in an unsealed segment survived its client's erasure, and `purge_finished` was logged.

**Cause.** The scan left the record out of the new index file. The purge saw only live entries, and looked for further bytes only after the last one.

**Fix.** A scan that finds anything but zeros between the records writes no index file, and the purge rewrites every segment without one. For index
files of 0.3.0 it also checks that each gap ends at the next block. That check alone would miss a small record inside a batch's padding, and reading
all gaps would take about 160 reads for each segment.

**Test.** `tests/storage/test_read_errors.py`: `test_purge_removes_a_record_that_the_scan_found_damaged`, with a record below and above the block
size.
