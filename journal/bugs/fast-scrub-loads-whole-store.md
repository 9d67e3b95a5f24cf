# A high `scrub_bytes_per_s` loaded the whole store into memory

**Found by** an independent tester (a model) who followed up the leads in the core.

**Symptom.** A value meant as "unlimited" made the node read all fragments into one buffer.

**Cause.** A batch was half a second at that rate.

**Fix.** A batch has at most 16 MiB. The scrub now also goes in the order of the segments and saves its position, since each restart began a new pass
of up to 21 hours.

**Test.** `tests/storage/test_read_errors.py`: `test_scrub_without_a_rate_limit_reads_bounded_batches` and
`test_scrub_continues_at_the_segment_of_its_last_run`.
