# A resize after a restore kept the files of the undone one

**Found by** an independent tester (a model) of resizes.

**Symptom.** The command reported success, and its `node.toml` files described other machines. A rolling restart with them lost the quorum.

**Cause.** Files were written only for a higher generation, and a restore makes the numbers repeat.

**Fix.** They are rewritten whenever the generation or a machine differs from the cluster's. Addresses are not compared, since `cluster move` changes the files before the nodes.

**Tests.** `tests/server/test_restored_generations.py`.
