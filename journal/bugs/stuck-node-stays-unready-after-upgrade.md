# A node that 0.3.0 could not rejoin stayed unready after the upgrade (open, seen once)

**Found by** an independent tester (a model) of the operator's tools, too late to repeat it.

**Symptom.** Under 0.3.0, two of three nodes started from copies, and the third on its own later disk. In this run it did not become ready within 30 s. After the upgrade the two served. The third reached its peers, but had
neither become ready nor logged a cause when the run ended, about 85 s later. In the other run, it had become ready under 0.3.0, and the upgrade rebuilt it.

**Cause.** Not traced, and there is no test. Starting that node on an empty data directory was not tried.
