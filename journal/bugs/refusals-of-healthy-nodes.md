# Healthy nodes refused uploads when a disk stalled

**Found by** the release checks of 0.5.0, where 4 of 18 fault runs failed, and all nodes shared one disk. **No bug of the nodes.**

**Experiment.** Three nodes, each on its own loop device, with 12 clients that sync ten times a second over raw HTTP.
`fsfreeze` stalled the disks. Freezing each in turn includes the leader's.

| Stall | Runs | Result |
|---|---|---|
| None | 1 | 675 syncs succeeded, within 0.2 s |
| One disk for 2.5 s, with requests at the other two nodes | 3 | All 915 succeeded, within 0.6 s |
| One disk for 6 s, likewise | 3 | All 1,558 succeeded, within 0.5 s |
| All disks for 2.5 s | 2 | 8 were refused and 19 had an unknown outcome, within 2.6 s |
| All disks for 6 s | 2 | 141 were refused and 13 had an unknown outcome, within 4.1 s |

So the symptom needs a stall of more than f disks, which a shared disk causes. The nodes then have no quorum that can
save an upload, and their answers are true and on time.

**Still open.** The same checks saw refusals after 7.5 s on starved cores. I pinned a node without a quorum to one core
beside up to 150 busy processes, and its refusals took at most 0.6 s. So that node was hardly starved, probably because the
scheduler groups processes by session, and the run shows nothing.

**Second versions at the storage limit** are no bug either. A current model's inputs are retained, and the limit admits no
upload that would replace the model. Only another version can free them: the alternative is to refuse uploads forever.
