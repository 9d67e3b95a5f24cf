# Training in place changed `cloud_parameters`

**Found by** an independent tester (a model) who followed leads in the tools.

**Symptom.** A proximal term against them was always 0.

**Cause.** They shared their arrays with `parameters`.

**Fix.** They are a copy.

**Cost.** A `Model` takes twice the memory.

**Test.** `test_training_in_place_does_not_change_the_cloud_parameters`.
