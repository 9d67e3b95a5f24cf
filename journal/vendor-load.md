# The Vendor load on separate machines

## Question

Do 15 nodes of 8 cores in three zones serve 200,000 clients in 1,000 federations at 3,000 syncs/s, with a p99 of 1 s, while a zone fails and returns? If not, which thread or link limits them?
And do they keep every sync under 5 s when the three holders of one slice fail at 800 syncs/s?

One machine of 32 cores cannot answer that. It serves 1,000 federations correctly on three nodes, but 15 nodes at about 10 ms of CPU for each sync need 30 cores for the servers alone,
the generators 10 more, and all share one disk. The smallest cluster that answers it is the load's own 15 machines, and four generators of 8 cores.
