# A sync before any training isolated alike clients

**Found by** an independent tester (a model) who rechecked the weights. No release had it: it was left by the [consensus test](alike-clients-with-little-data-isolated.md).

**Symptom.** 40 alike clients with noisy labels synced once with unchanged parameters, and then trained. All were isolated, at a squared error of 15.4 instead of 0.85 in 0.3.0.

**Cause.** `update_history` kept the direction of the first upload for good. It was all zeros, so the consensus was 0. The test showed the reverse too: if the untrained uploads were rounded to 16 bits,
their equal rounding errors were a perfect consensus, and distinct clients stayed averaged.

**Fix.** An upload whose squared change is at most 0.001 of the initial parameters' squared norm sets no final direction. The next one does, unless the client received a blend of trained uploads in between.
That blend would look like agreement, so such a client uses its latest unblended upload, like a profile of an earlier release. The profile's format is unchanged.

**Cost.** Until a client has a final direction, each upload takes one or two more products of sketches (not timed).

**Test.** `test_untrained_first_uploads_isolate_only_distinct_clients` in `tests/attention/test_consensus.py`.
