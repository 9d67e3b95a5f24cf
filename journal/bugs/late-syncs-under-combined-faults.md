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
