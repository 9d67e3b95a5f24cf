# The noise of the recent course averaged out

**Found by** an independent tester (a model) who tested the store agent.

**Symptom.** Weekly totals within 1.2%, although each had 4% noise.

**Cause.** Each week was sent 16 times with independent noise.

**Fix.** A week keeps its noise. [The explanation](daily-sales-in-upload.md#the-noise) has the design and the costs.

**Test.** `test_noise_of_a_recent_week_does_not_average_out`.
