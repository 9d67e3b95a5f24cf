# On slow disks, a wiped node was never repaired

**Found by** an independent tester (a model) who put the cluster under stress.

**Symptom.** With 6,000 uploads of 4 KB and disks with 150 reads/s, an empty node had 256 fragments after 120 s. Its peers had made 34,000 reads, and stayed saturated.

**Cause.** A request for fragments timed out after 2 s plus its bytes, whatever its record count and the source's queue. The source still read every abandoned request, and the repetition had the same timeout behind a longer queue.

**Fix.** Like TCP's, the timeout now adapts to each source. A request that takes longer than the usual timeout sets that source's to twice its duration, up to 256 times, and ranks the source last. So one slow disk is avoided after its first timeout.
If all are slow, each doubling abandons one more set of requests while the time grows exponentially, so they end. The factor expires, and does not apply while the source reports that its reads hang. No call or format changes.

**First attempt.** That alone passed the script, but not a test with 30 reads/s. A disk showed progress only after a call of 32 records, and with 24 threads none ended for 25 s, so the source reported a hang and lost its extension.
A call now has as many records as the last one read in 0.25 s.

| Rejected | Why |
|---|---|
| Waiting as long as the source is alive and reads | With one slow disk among fast ones, all four streams of the repair would end up waiting on it |
| Sending the deadline, so that the source drops expired requests | It needs a new call beside 0.5.0, and with equal timeouts no request would ever finish |

**Cost.** The doublings waste reads: the script's repair took 10,557 for 6,000, and the node was ready 61 s after the script's start. A read from a source that was slow and then hangs still ends after 4 s.

**Test.** `test_wiped_node_is_repaired_from_slow_disks`.

**A regression.** An independent tester (a model) of the core made the only holder of a slice slow, on seven nodes of which two were wiped. Their repair had not ended after 120 s, against 17 s in 0.5.0, and reads on healthy nodes took over 30 s.
The longer timeouts relied on the ranking to avoid a slow source, but the copy of a slice and the choice of symbols both prefer any holder to parity. Sources are now asked in the order of their timeout factors, and a slower one only after
all faster ones have answered. If all disks are slow, a slice is decoded instead of copied, which reads twice as much. The test is `test_only_holder_of_a_slice_is_not_asked_while_it_is_slow_and_the_others_suffice`.

**The class test.** `test_recovery_ends_on_slow_resources` wipes a node, and loses a slice, with 60 reads/s and with links of
4 Mbit/s. 0.5.0 repairs neither node within 420 s. It passes both cases of the slice, also with up to 2,048 clients and 128
readers: that livelock seems to need syncs that keep arriving, as in the tester's script.
