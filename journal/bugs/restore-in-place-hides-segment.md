# A restore over an existing directory hid the copy's uploads

**Found by** an independent tester (a model) of the core. Release 0.3.0 has it too.

**Symptom.** A single node was restored from one copy and took uploads. Then a later copy was put over its directory. The node became `ready`, and 4 of that copy's 6 uploads were "unrecoverable".

**Cause.** Two runs had used the same segment numbers with other salts, so both files stayed. The store keeps one segment for each number, and neither read nor purged the other.

**Fix.** The start gives each such segment a new number. Refusing to start was rejected, since a node with peers recovered from this by itself.

**Cost.** A renamed segment is scanned once.

**Limit.** The segments of releases before 0.3.0 are only read, and keep their numbers.

**Test.** `tests/storage/test_fragments.py`: `test_restore_over_segments_with_the_same_numbers_hides_no_fragment`.
