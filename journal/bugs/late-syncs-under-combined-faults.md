# Late syncs under combined faults

**Found by** the long fault suite and the promise check. **Partly traced, and open.**

| Observation | Result |
|---|---|
| Reads of a reconnect storm waited up to 21 s | One cause is [traced and fixed](reads-wait-after-election.md) |
| Syncs of up to 91 s after chains of faults | That figure includes the outages: its run paused a majority and cut the power of all nodes ([promise-check.md](../promise-check.md)). The longest wait with a quorum after that check's own fix, 23 s on 15 nodes, fits a [lost slice](lost-slice-stalls-models.md) |
| Four of 229,000 syncs took 3 to 4.8 s | Not repeated. A blend that one holder had declined while another hung waited 8 s, which needs two faults; that is [fixed](slow-blend-expires-upload.md), but I have no evidence that it was this |
| Healthy nodes refused requests for 2.7 s while four of nine could not open connections | Not repeated in four episodes with the same seed; [traced and fixed](blocked-node-is-asked-to-lead.md) later |

The runs, each `python -m faults run` on four cores, after the change to late blends:

| Options | Faults | Syncs | Late | Longest library sync |
|---|---|---|---|---|
| `--nodes 3 --faults 40`, beside other tests | 40 | 16,477 | 37, all in `fail_reads` on all three nodes | 4.7 s |
| `--nodes 5 --faults 45` | 45 | 25,280 | 0 | 2.4 s |
| `--nodes 9 --seed 109 --only block_outbound_connections --faults 14 --syncs-per-s 30` | 19 | 1,286 | 0 | 1.7 s |

`fail_reads` attaches `strace -f` to every thread, which stops it at each system call, and runs an audit. With all three nodes traced, even the median status request
takes 0.13 to 0.32 s instead of 0.01 s, and it reads no segment. Four such episodes alone gave one late sync, both before (3.9 s) and after (4.5 s) the change. So I take those for
the injector's cost on few cores.

## Release 0.5.1

The long runs on three and five nodes had no violation, but 44 and 28 syncs took over 3 s. Nothing was changed for them.

**`fail_reads`** had 33 and 15 of them (up to 7.2 and 6.6 s). All but 7 fell into episodes on every node. In the episodes on a minority that had a late sync, the median status request took
1.3 to 2.6 s on a traced node, and 0.01 to 0.03 s on the others. A control separates the tracer from the errors. It ran three episodes on all three nodes for each row, with 100 clients at 50 syncs/s on two cores:

| The injector runs | Median status request | Median sync request | Longest sync request |
|---|---|---|---|
| The audit | 0.011 s | 0.024 s | 0.31 s |
| The audit and `strace`, which injects nothing | 0.108 s | 0.251 s | 1.03 s |
| The audit and `strace` with read errors | 0.149 s | 0.375 s | 4.49 s |

So the tracer alone slows a node tenfold. The errors add half of that again, and the longest requests. Whether they would cause a late sync without the tracer is not shown:
that needs an injector that stops no thread, such as a device-mapper target. No sync of the control took over 3 s with its retries on other nodes.

**`combined`** had the other 11 and 13 (up to 4.0 s). They fell into one episode of each run, after its faults had ended. The two clusters shared only the machine and its disk, and slowed down in the same seconds:

| Second | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Median sync request on three nodes, in s | 0.39 | 1.91 | 1.42 | 0.67 | 0.40 | 0.28 | 0.40 | 0.53 | 0.55 | 2.46 | 1.77 | 1.02 | 0.33 |
| On five nodes | 0.33 | 1.83 | 1.16 | 0.67 | 0.29 | 0.20 | 0.33 | 0.53 | 0.42 | 2.28 | 1.34 | 0.72 | 0.27 |

So the machine stalled. Which of its resources did was not recorded.
