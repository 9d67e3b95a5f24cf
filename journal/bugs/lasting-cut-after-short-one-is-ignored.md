# A lasting cut was ignored after one short cut

**Found by** an independent tester (a model) of the store agent.

**Symptom.** On a cut's third day, with a short one 40 days earlier, the order was 1,136 for 2,240. No release had the bug.

**Cause.** Any short cut delayed the next until its fourth day, whatever its own length. If the earlier cut lasted three days or more, the same prices also fit a second special, and the order still waits.

**Fix.** [One estimate of future prices](future-prices-from-rules.md).

**Test.** `test_order_follows_a_cut_that_has_outlasted_an_earlier_one`.
