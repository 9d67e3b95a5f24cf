# A client could hide a change from the weighting

**Found by** the maintainers, as a known issue of 0.5.0. **It is fixed for new federations, and open for existing ones.**

**Symptom.** An upload that differs from its group's by a vector as long as the model got an ordinary neighbor's weight.

**Cause.** Distances use a linear sketch whose signs and rotations came from a constant, so anybody could compute its null space. The check of the upload's norm only bounded the change at four times that norm.

**Fix.** From level 2, a federation gets a random seed at its creation. It is part of the definition, so extensions, backups and moves keep it, and only an owner's export has it.
The first 512 parameters keep the public map, since a single block hides nothing. So the weights of small models are unchanged.

The command of 0.5.0 and a cluster at level 1 [used to drop the seed](import-drops-sketch-seed.md). That command still does if it imports into nodes of 0.5.0. A flag in each profile then marks its sketch as one of another projection, as after an upgrade: a client has no neighbors at its next sync, and no wrong ones.

**Rejected.**

- A stricter check of the norm. A vector of the right norm plus a small correction has any sketch, so it would still allow twice the norm, and it would exclude honest sparse uploads.
- A new seed for existing federations. Every stored sketch and first upload would become incomparable, so offline clients would stop being neighbors.
- A second, secret sketch that only excludes candidates. It would cover existing federations, but the profile has no room for it, and it needs a second pass over each upload.

**Cost.** Federations of one architecture no longer share their projection. For 50,000 parameters, each takes 1 to 2 ms once and 50 to 70 KB on each node. The effect on the throughput of many federations was not measured.
Beyond 512 parameters, two federations with the same uploads have slightly different weights. The tests set a fixed secret seed with `FEDKIN_SKETCH_SEED`, except those below, which use random ones.

**Tests.** `tests/access/test_sketch_seed.py`, on nodes. With the public seed, the crafted upload has a weight of 0.17, and with 1,499 other seeds at most 0.027, like any distant upload.

## Open

- `test_change_that_the_public_sketch_does_not_show_gets_no_weight` is an expected failure for federations with the public seed.
- A first upload near the mean of noisy clients counts as that of a large client (`test_crafted_first_upload_gives_no_large_weight`). A truly large client sends the same, and later uploads contain blends, so they show no size. Stated sizes replace the estimate.
