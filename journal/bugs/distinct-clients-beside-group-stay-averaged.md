# Distinct clients beside a group stay averaged (open)

**Found by** an independent tester (a model) of the weights' fixes.

**Symptom.** Four clients with a cosine of 0.3 have 5.5 times their RMSE alone. With 0.5.0 they had 1.01.

**Cause.** Without the group, 0.5.0 averages them too. It was right only through the group's lower noise, on which [the estimates](estimates-from-unrelated-clients.md) no longer depend.

**Fix.** Not attempted yet.

**Test.** Expected failure: `test_distinct_clients_that_share_a_part_of_their_model_separate_beside_a_group`.
