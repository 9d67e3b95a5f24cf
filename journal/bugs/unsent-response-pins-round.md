# An unsent response kept the models of its whole round in memory

**Found by** an independent tester (a model) who tested the HTTP interface.

**Symptom.** 300 stalled readers of 256 KB models held 1.6 to 1.9 GB while 73 MiB were admitted.

**Cause.** Each model was a view of one array for the round.

**Fix.** A round of several models copies each on its own thread. Copying only for slow clients is not possible, since the I/O thread already has the address by then.

**Cost.** One more copy of each model in such a round. I did not measure it.

**Test.** `test_model_does_not_refer_to_the_other_models_of_its_round`.
