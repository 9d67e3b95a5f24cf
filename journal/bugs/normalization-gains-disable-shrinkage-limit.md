# Normalization gains turned off the shrinkage limit

**Found by** an independent tester (a model) who tested the weights.

**Symptom.** Twelve separately trained classifiers with layer normalization fell from 99.5% to 44% accuracy in one sync.

**Cause.** The limit scaled with the part of the whole initial vector that an upload lacks. Gains are 1 in every initialization and held most of that vector, as a shared backbone would.

**Fix.** `attention/traits.py` samples each tensor and finds those without a trace of their initial values. The limit now uses their share of the upload's *change*, and their own norm.
Tensors that began at 0 leave no trace either way. If only those have changed, an upload counts as foreign when its first neighbors share under a fifth of it, and while its updates stay small.

**Wrong guess.** I first measured those tensors around their means, to leave out gains. Fleets whose optimum has a large mean were then held apart, at up to 47% more error.
Now only tensors with nearly equal values are left out.

**Cost.** About 8,000 sampled values per upload, or 256 for each tensor if that is more: 18 µs, or 32 µs with `int8`. Random uploads to a federation of zeros have a self weight of 0.9 at their first sync.

**Test.** `test_blend_cancels_a_tenth_of_separately_trained_layers_beside_shared_ones`.
