# Today's special priced the whole order

**Found by** an independent tester (a model) of the store agent.

**Symptom.** With a special on every ninth day, an export at noon of such a day gave 968 for 800. Release 0.5.0 has the bug too.

**Cause.** Today's price counted as a plan, which lasts.

**Fix.** [One estimate of future prices](future-prices-from-rules.md).

**Test.** `test_cut_after_short_ones_lasts_only_if_it_is_planned`, and the generated stores of `create_running_discount`.
