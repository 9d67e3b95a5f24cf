# A slow blend delayed receipts, and expired large uploads

**Found by** an independent tester (a model) of the storage.

**Symptom.** With a 16 MB model, a small cache and reads at 21 MB/s, every attempt got 503 after 24.5 s, because it was older than the attempt
horizon. The client could never sync.

**Cause.** `run_round` created the records only after the blend, whose deadline grows with the inputs, and kept one of three slots meanwhile. The
upload's own deadline was suspended for that time. [Slow holders](slow-holder-reads-stall-rounds.md) and [slow reads](slow-reads-block-all-uploads.md)
have the same cause.

**Fix.** A round waits for its blend until 1 s after its start, then frees its slot and commits. The blend continues, and its model becomes a
`ModelRecord` with the round's own neighbors and basis. A timely round still has one commit.

The old slots were also the back pressure on blends, so three rules replace it:

| Rule | Without it |
|---|---|
| A federation has at most six unfinished blends on a node. Further rows wait in the coordinator, which drops those that nobody awaits | Blends queue at the holders until each starts just before its deadline, and none is used |
| Requests for the same model join its blend, and a late result is kept for 20 s (`SharedBlends`) | Each retry after `model_pending` starts the work again. A blend that ends between two attempts is lost |
| A blend's timeout covers the inputs of all its rows, and each reader has a timeout of its own | Ten rows of 800 KB on a 21 MB/s disk end at about the old timeout, which covered one row |

I rejected committing a late model in the background without a waiting request: its reader would have to blend it again anyway.

Two further waits came up in the code. A holder that had declined was never asked again while another hung, so a read waited out the whole timeout
although the input had arrived; it is now asked every 0.5 s. And complete models waited that long for a declined row of their round; now 2 s.

**Cost.** A second commit for a sync whose blend takes over 1 s. A blend of 4 to 8 s used to answer its sync, and now gives `model_pending`. Up to
128 MiB for late results. Three saturated nodes on four cores (`fedkin bench burst --nodes 3 --clients 1000 --parameters 20000 --syncs 4000
--concurrency 200 --keep-alive --processes 1`, two alternating runs, with other fixes of the same day) did 653 and 594 syncs/s before and 654 and 595
after, at 3.0 and 3.4 against 3.5 ms of CPU, and a p99 of 0.45 and 0.49 against 0.53 and 0.58 s.

**Test.** `tests/server/test_slow_blends.py`, above all `test_receipt_does_not_wait_for_a_slow_blend` and
`test_retries_and_reads_share_the_late_blend_of_their_round`.
