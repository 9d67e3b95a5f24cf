# A first start on a busy machine exceeded the timeout of a local cluster

**Found by** a run of the test suite on four cores.

**Symptom.** `test_nodes_that_start_together_compile_each_kernel_once_and_before_they_serve` ended after 120 s, just as its first node began to listen.

**Cause.** `LocalCluster` and `fedkin cluster up` gave a start 120 s, including the compilation of the kernels, of which the weighting rule now has more.

**Fix.** The start of a cluster has 180 s more for the compilation. A restarted node keeps the 120 s, so no fault test waits longer.

**Test.** That test, on an overloaded machine. None shows it deterministically.
