# A restart kept pretrained statistics instead of recalibrated ones

**Found by** an independent tester (a model) of the client library's fixes.

**Symptom.** A program called `swa_utils.update_bn` before its sync, and restarted from its pretrained module with a checkpoint of the head. The variances were about 10 instead of 0.4, without an error.

**Cause.** The [fix for a forward pass](forward-pass-loses-checkpoint-statistics.md) took a higher `num_batches_tracked` for a later one, but a recalibration resets it.

**Fix.** The counter must have risen from a value that was recorded since the last sync, without passing that of the first start, and be no older checkpoint's. My first version lacked the last condition.

**Cost.** After over 1,000 passes between loading a checkpoint and the constructor, the statistics are those of the last sync.

**Test.** `test_recalibrated_statistics_replace_pretrained_ones`, `test_recalibrated_statistics_replace_those_of_an_older_checkpoint`.
