# The baseline commit

`baseline` is c9c61ab959c43611977d7777602a3c34394cdd77: the first commit with the whole sync path, the demo, the closing
burst, the docs on the architecture, the promises and the API, and the journal entries on the ledger, the
durability rule and the weighting rule. Later versions are measured against it.

The plan was to build the broadcast design first and to compare the others with it. Counting bytes and memory on
paper already ruled it out for ten times Fenlow, so parameter slices were built directly and broadcast became an
experiment (blend-placement.md). The first round of profiling also came before the tag, since the documents were
finished later than the code. The first closing burst ran on e60b4d4e2cd3e694815a7daf5861c29cd32163db, which is
the better starting point for the gains in sync-cpu.md.

## The first version, 0.1.0 and the 0.2.0 design on one machine

Each pair of commits ran alternately, three times each, on a fresh and otherwise idle virtual machine with 32 AMD EPYC vCPUs. The two pairs had
different machines, so compare within a pair. Each commit used its own locked dependencies and its own load generator, after one small untimed burst.

```sh
make install
fedkin bench burst --tls --clients 2000 --syncs 5000 --concurrency 160 --processes 6    # and with --encoding int8
```

That is a closed loop against five local nodes, with 200,000 parameters and a new TLS connection for each sync. Figures are medians, with the range.
Every run completed all 5,000 syncs with no wrong answer.

| Pair | Commit | Encoding | Server CPU per sync with etcd, ms | Syncs/s | p99, ms | float32 model sizes between nodes |
|---|---|---|---|---|---|---|
| 1 | 0bfaa27 (0.1.0) | float32 | 35.3 (35.1 to 40.3) | 397 (386 to 407) | 864 (833 to 911) | 4.01 |
| 1 | 4b4cdb0 | float32 | 19.2 (18.6 to 20.2) | 402 (384 to 413) | 824 (665 to 828) | 2.80 |
| 1 | 4b4cdb0 | int8 | 9.14 (9.12 to 9.14) | 784 (777 to 785) | 411 (394 to 455) | 0.73 |
| 2 | c9c61ab (baseline) | float32 | 28.8 (27.7 to 30.5) | 231 (215 to 241) | 1,616 (1,614 to 1,958) | 3.41 |
| 2 | 568576a | float32 | 21.1 (20.2 to 23.1) | 387 (358 to 407) | 781 (758 to 863) | 2.80 |
| 2 | 568576a | int8 | 10.6 (9.6 to 10.6) | 699 (693 to 757) | 429 (415 to 443) | 0.73 |

A sync takes 0.54 of the CPU time of 0.1.0 in float32, and 0.26 in int8. Against the baseline the ratios are 0.73 and 0.37.

**In float32 the throughput on this machine is no higher than that of 0.1.0,** which reached it with nearly twice the CPU time. The limit was not identified. Servers and
generators together used about 11 of the 32 cores, and the six generator processes under 4. Five concurrent synced direct writers reached 1.5 to 1.8 GB/s on the
second machine's disk, against 0.3 GB/s of uploads before their erasure coding.
