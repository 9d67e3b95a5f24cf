# First use

The tests were written with knowledge of the code, so they could not show what stops someone who has only the
manual. This entry records a walk through the operator guide and the store guide from an installed wheel, in four
fresh environments (no extra, `forecast`, `server`, `all`). The source was opened only after something failed.

The cluster had five nodes with TLS on loopback. The stores were the first 12 of Rossmann (daily, one series each)
and of Dominick's orange juice (weekly, 11 products), one file each: a third as German Excel saves CSV, a third as
workbooks and a third as Parquet. The 32-core machine was shared, at a load average of 80 to 100.

## A promotion's price never ended

A plan row put one juice on promotion for one week at 1.79, down from 2.97. The forecast for the *following* week
rose from 7,578 to 22,638 units. The features fill a gap in the prices with the previous price, which is right for a
day without a sale and wrong for the future. Any promotion in the last week of the export had the same effect. No
backtest or evaluation could see it, because they all know the true prices of the periods that they score.

`python -m experiments.future_prices CATALOG SALES_FILE...` on the 12 juice stores, with a locally trained model,
20 origins and a horizon of two weeks. Cells are WAPE and bias.

| Price of an unplanned week | All weeks (4,972) | Weeks without a promotion (2,882) | Of those, with one at the origin (910) |
|---|---|---|---|
| The last price (before) | 62.5%, -27% | 45.3%, +19% | 67.4%, +42% |
| **The last price outside a promotion** | 59.8%, -37% | 37.7%, +13% | 39.7%, +10% |
| The true plan, as in the backtest | 49.3%, -16% | 32.8%, +8% | 30.8%, +3% |

The bias over all weeks got worse: the false discounts had offset some of the promotions that nobody announced. The
error is lower in every column, so the regular price was adopted. Only the agent's forecast changed; training and the
evaluations did not. The last row also shows that the backtest is 10 points better than a forecast without plan rows
on such data. The store guide had called it "slightly optimistic", and now says this too.

## Other faults in the product

Of 103 deliberately wrong command lines, one gave a traceback. The rest of this table came from mistakes that
take several steps, or that succeed.

| What was done | What happened | Now |
|---|---|---|
| `client enroll demand stores.csv`, without `--list` | It enrolled a client named `stores.csv` | An id that names a file is refused |
| Ctrl-C to the agent | In one of four tries it kept running: the `KeyboardInterrupt` arose in JAX's garbage collection callback, where Python discards it | SIGINT has its default action. The agent already survives SIGKILL |
| `serve` without etcd, or with its peer port in use | A traceback from Granian, which the closing event loop cancelled midway, before the real error | The node waits up to 0.2 s for Granian to stop |
| `bootstrap` after that | Refused, since the failed start had left files | etcd is looked up before any file is written. The refusal names the remedy |
| `serve` with an unusable data directory | A traceback: the node created the directory one line before the code that handles the error | One error line, also for a read-only directory |
| `simulate` with an unusable output directory | A traceback, after it had created a federation, which cannot be deleted | The directory is created first |
| One TOML file in place of another | Only "Object contains unknown field" | The message names the expected file |
| Another store's credentials, with no state directory yet | The upload succeeded, even to the other federation, and nothing said so | Each cycle prints the client id and federation |

## Faults in the manual

- The cron line called `fedkin`, which is not on cron's `PATH`. The operator guide installed it to `/opt/fedkin` and
  then did the same.
- The store guide installed a package name from the index, and nothing said how a store gets the wheel.
- A new admin token was put on the nodes only, so copying the files after a certificate renewal would restore the old
  one. "The old token works until the last node has restarted" was false for each node that had: `cluster status`
  failed midway.
- Without a quorum the dashboard shows the nodes but no federations. The guide said that it "works".
- Running statistics were said to count toward similarity, and the profile format's version was out of date.

## What worked as written

- 23 of 24 files were read without an option. The other had only numbers like `9.941`, and the error named
  `--decimal-mark`. After one cycle every store's backtest beat seasonal naive: 4.6 to 11.7% against 12.6 to 27.7% for
  Rossmann, and 40.7 to 58.8% against 57.8 to 88.6% for the juice.
- Offline cycles, SIGKILL, an export that is empty for a while, new and discontinued products, a sorted catalog,
  revocation and rotation.
- Two nodes killed with one disk wiped, the loss of the quorum, an old disk together with a damaged ledger, renewal,
  a move, and a restore of all disks. `audit uploads` passed after the recoveries.
- 39 of 39 cycles synced through HAProxy during a rolling restart.

## Left as it is

- A store that *started* with a sorted or foreign catalog trained the wrong embedding rows in silence. This looked
  like a change to the server's formats, but is not: the catalog's digest is now an integer tensor of the initial
  parameters, which the server returns unblended. Products appended after the federation was created stay unchecked.
- Admin commands retry for 30 s in silence before they report a cluster that is down or a wrong CA.
- `demo`, `simulate` and `evaluate` also use JAX, so they may need a second Ctrl-C. They have processes or temporary
  files to clean up, and cannot use the default action.
- Not run: the systemd units, the container image and `apt-get`.
