# A bad sector in an unsealed segment kept a node from starting

**Found by** an independent tester (a model) of the storage.

**Symptom.** After a crash, every start exited with `OSError: [Errno 5]`, which named no file.

**Cause.** The scan read the file in one call, and `FragmentStore.__init__` handled no error.

**Fix.** The scan halves a range whose read fails, down to single blocks, and keeps the records that it finds. Nothing says which records the bad
blocks held, so the segment is scanned again from time to time, and is not deleted until it is readable or the node has every retained upload. See
[the read errors](transient-read-error-deletes-uploads.md) for the mechanism.

**Test.** `tests/storage/test_read_errors.py`: `test_bad_sector_in_an_unsealed_segment_hides_only_its_record_and_only_while_it_lasts`.
