# Six new alike clients gave twelve isolated ones the fleet's average

**Found by** an independent tester (a model) who tested the weights.

**Symptom.** The twelve went from an RMSE of 0.35 to about 0.9 within three passes.

**Cause.** The consensus that ends an isolation counted the newcomers' agreement with each other.

**Fix.** `remove_other_group` in `attention/consensus.py` leaves out the clients that are not isolated, if the isolated ones agree with their sum less than half as well as they do themselves, significantly so, and together no better than chance. A client whose own upload agrees by 3 standard deviations keeps them.

**Failed attempts.** With the isolated clients' first uploads instead of their latest, noisy clients that had become alike stayed isolated: 0.86 of their error alone, against a limit of 0.65.
The same test before an isolation begins isolated up to 6 of 20 noisy alike clients after an upgrade, and with a stricter bound it changed nothing.

Without the last condition, six very noisy groups of five stayed isolated at 1.34 times their earlier error, since each agrees only weakly with the sum of all.

**Test.** `test_new_group_ends_no_isolation` in `tests/attention/test_independence.py`.

The common cause and the cost of all these fixes are in [estimates from unrelated clients](estimates-from-unrelated-clients.md).
