# Embedding rows that one client trains

## Problem

Eight clients each trained 20 rows of their own toward 1. Alone they reach 0.995 in 15 syncs, and with release 0.1.0 they reached 0.36. The
clients are alike in everything else, so the self weight is about 1/8, and each blend keeps 1/8 of what a client did to its rows. No single
weight per upload can serve both kinds of row: 0.9 needs a self weight of about 0.97. The server's blend has to stay one weight per input.

## Options

| Option | Why not |
|---|---|
| Multiply the update of a rare row by 1 / self weight before the upload | The upload would no longer be what the caller passed, and neighbors would receive the overshoot. Not built. |
| Withhold own rows from the upload, so that an unchanged row proves that nobody else trains it | Two clients that both withhold a row never meet, and `int8` rounding breaks the exact test. Not built. |
| Keep every row that the client trained | Built ("cosine 0" below). Rows that all clients train lose all averaging. |
| **Keep a trained row if the blend moved it only along the client's own change** | Chosen. |

If nobody else trains a row, the other uploads hold older copies of the client's own values, so the blend's step is parallel to the client's
lead over the last blend. Another client's training adds an independent direction. A row that fails the test once falls back to the blend.

## Numbers

`python -m experiments.weighting.own_rows`: 16 clients, 40 rounds, one seed. Squared error on the rows that all, 4 or 1 of the clients train.

| row size | method                | all clients | 4 clients | 1 client |
| -------- | --------------------- | ----------- | --------- | -------- |
| 4        | local                 | 0.242       | 0.236     | 0.227    |
| 4        | fedavg                | 0.014       | 0.091     | 0.491    |
| 4        | 0.1.0                 | 0.051       | 0.063     | 0.349    |
| 4        | blend alone           | 0.025       | 0.158     | 0.585    |
| 4        | own rows, cosine 0    | 0.215       | 0.218     | 0.223    |
| 4        | own rows, cosine 0.5  | 0.026       | 0.093     | 0.208    |
| 4        | own rows, cosine 0.7  | 0.023       | 0.090     | 0.207    |
| 4        | own rows, cosine 0.8  | 0.019       | 0.093     | 0.216    |
| 4        | own rows, cosine 0.9  | 0.016       | 0.102     | 0.214    |
| 4        | own rows, cosine 0.95 | 0.015       | 0.127     | 0.227    |
| 32       | local                 | 0.241       | 0.235     | 0.240    |
| 32       | fedavg                | 0.015       | 0.083     | 0.487    |
| 32       | 0.1.0                 | 0.050       | 0.056     | 0.341    |
| 32       | blend alone           | 0.030       | 0.141     | 0.552    |
| 32       | own rows, cosine 0    | 0.211       | 0.226     | 0.238    |
| 32       | own rows, cosine 0.5  | 0.017       | 0.086     | 0.217    |
| 32       | own rows, cosine 0.7  | 0.014       | 0.093     | 0.219    |
| 32       | own rows, cosine 0.8  | 0.015       | 0.103     | 0.219    |
| 32       | own rows, cosine 0.9  | 0.016       | 0.132     | 0.227    |
| 32       | own rows, cosine 0.95 | 0.017       | 0.193     | 0.243    |

The threshold is 0.8. On rows that four clients share, release 0.1.0 stays better: its rule separates those groups sooner.

A lower threshold keeps shared rows by chance, mostly narrow ones, and a higher one loses own rows whenever their direction turns.

## The price

`model.parameters` is then not the weighted sum of the lineage, in those rows. `model.cloud_parameters` is. To keep that exception narrow, it
applies only to tensors that are named like an embedding and trained sparsely. The store agent uses `cloud_parameters`: kept rows would make its
uploads say more about single products. The rows are in a file of the state directory, because a job that reads, trains and syncs once per run
would otherwise never keep any.
