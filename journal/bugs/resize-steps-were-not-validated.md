# A step of a resize put a majority into one zone

**Found by** an independent tester (a model) of resizes.

**Symptom.** While two machines were replaced in turn, the remaining one got its successor's zone. Two of three nodes were in one zone, and the status said that any zone could be lost.

**Cause.** The planner validated only the goal, and paired machines by the order of the arguments.

**Fix.** Machines keep their real zones, and are paired within a zone first. The planner lists the possible next steps, takes a valid one that leaves the fewest dead machines, and simulates
the rest before it begins. A step is valid if its zones are minorities, its remaining running machines are a quorum, and the machines that can return hold enough fragments. It may replace
machines before a shrink.

**Wrong guess.** The first version never went back on a step. A second reader noted that its test accepted any refusal, and an exhaustive search in the test then found shrinks that it refused
needlessly: they must replace running machines first. The planner now backtracks, and without zones the tests require it to agree with that search.

**Limits.** A machine cannot change its index without leaving first. So some shrinks need a spare machine, and the refusal says so.

**Cost.** A request that keeps a dead machine can be refused, where it used to wait for that machine.

**Tests.** `tests/cluster/test_resize_targets.py` enumerates layouts, requests and dead minorities of three, five and seven nodes. The full product for five nodes passed once, but took 100
s, so sets above 3,000 cases are sampled.
