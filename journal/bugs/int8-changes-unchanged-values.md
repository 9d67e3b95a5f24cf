# `int8` changed unchanged values

**Found by** an independent tester (a model) who followed leads in the tools.

**Symptom.** 107 of 20,000 zeros of a nonnegative tensor moved, and rarely another value by one step.

**Cause.** A clamped 0 and a sum that is rounded to float32 are off the grid, and were rounded at random again.

**Fix.** A 0 takes the level below it, which is clamped to 0. The nearest level is used wherever it decodes to the value, now for every dtype. My first test of the second case passed without the fix: with changes of 1e-4 only about one value in 100,000 is affected. A pending upload of an earlier release is recognized with the old rounding.

**Cost.** For 200,000 parameters, `experiments.encoding.kernels` gives 0.8 ms for encoding and decoding, where 0.6 was published. In a plain `timeit` loop the encoding alone went from 0.5 to 1.9 ms; I did not trace the difference.

**Test.** `test_unchanged_values_are_exact`.
