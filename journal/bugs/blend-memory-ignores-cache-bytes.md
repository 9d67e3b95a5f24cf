# One blend loaded all of its inputs at once

**Found by** an independent tester (a model) of the storage.

**Symptom.** One sync of a 32 MB model with 96 neighbors took 3.9 GB, where the sizing table allows 1.4 GB.

**Cause.** The holder divided its loads only between rows, by an average that ignored the size of full copies. Each blend thread had its own buffer.

**Fix.** A group of rows is halved until its fragments have at most 64 MiB, and a node has four such loads at a time. A single larger row goes through
`blend_stream`, which keeps the sums and adds one load after another. The kernels already add in input order, so the bits are the same, and the
property tests of both encodings now compare the two paths.

I rejected reading all inputs by byte range, which needs no sums: a fragment has one checksum, and the number of reads would multiply.

**Cost.** The sums take up to four times a slice, so a node streams one row at a time. Loads and sums together are at most about 512 MiB. A row of
large fragments has fewer reads in parallel: with 16 MB fragments and 2 s for each read, three concurrent models took 20, 38 and 55 s instead of 9, 17 and 25 s.

**Test.** `tests/server/test_slow_blends.py`: `test_blend_of_uncached_inputs_needs_bounded_memory`; `tests/server/test_holder.py`:
`test_loads_are_bounded_and_an_unreadable_input_declines_only_its_rows`.
