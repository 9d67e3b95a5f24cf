# A launch that had decayed for five weeks was ordered at twice its demand

**Found by** the work on [the level guard](../level-guard.md), and a known issue of 0.5.0.

**Cause.** The decay's two earlier steps counted as noise, since a trend needed three.

**Fix.** Two suffice if each is well beyond Poisson noise, and the latest weeks continue them. The order is 1.39 times the last day's demand instead of 1.99, about the mean of the last two weeks.

**Failed attempt.** Without the condition on their size, M5's daily error rose by 0.13 points and its bias by 0.9.

**Test.** `test_order_follows_a_launch_that_has_decayed_for_five_weeks`.
