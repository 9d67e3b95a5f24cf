# A rebuilt model had inputs from unlike clients

**Found by** an independent tester (a model) of the weights, as a lead. I showed it in-process.

**Symptom.** After a failed blend or an erasure, a node builds a second model from a stored upload. Among three unrelated groups, such models gave other groups 7.6% of the weight in rounds 2 to 4, instead of 0.6%,
and 1.3% instead of 0 in rounds 5 to 12 (20 seeds, with every model rebuilt).

**Cause.** The update is the upload less the profile's model. The first selection had already replaced that model, so the second took the first blend's offset for the client's training.

**Fix.** The second selection uses the update that the profile holds in two bits per element, which the published rules now store too. Other groups get 0.5% and 0.
Error over that without rebuilds, as the geometric mean of 19 generated fleets each:

| Family | A tenth rebuilt, before | After | All rebuilt, before | After |
|---|---|---|---|---|
| `alike` | 1.008 | 1.003 | 1.043 | 1.045 |
| `groups` | 1.006 | 1.002 | 1.059 | 1.060 |
| `independent` | 1.002 | 1.002 | 0.993 | 0.995 |
| `conflicting_labels` | 1.023 | 1.010 | 1.751 | 1.110 |

**Tried and dropped.** Also measuring the next rates against that update. With all models rebuilt, the first two families gained 4 to 5%, but `independent` went to 1.082, and one fleet to 2.3.
The cause is probably that its quantization biases the rates.

**Test.** `test_second_model_of_an_upload_has_no_more_unlike_inputs_than_the_first`.
