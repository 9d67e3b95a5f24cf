# Client sizes

**Problem.** Among 18 clients with 20 rows and two with 4,000, the small ones had four times the error of FedAvg by row count.
Their noise is the fleet's noise level, and no term of the objective prefers a precise upload. Clients send no counts.

## Three sources of a size

1. **The operator** states sizes by client id.
2. **Halves.** Every fourth sync, a client also trains on two halves of its rows. Its size is 1 over their squared distance.
3. **First uploads.** They contain no blend, and profiles already hold their directions. A precise one agrees with all others better than they agree with each other.

Error over that without sizes on 210 generated fleets, geometric mean / worst (`python -m experiments.weighting.client_sizes --first 30000 --count 15`):

| Row counts | First uploads | Operator | Halves |
|---|---|---|---|
| Equal (120) | 1.001 / 1.21 | 1.000 / 1.00 | 1.002 / 1.07 |
| A few large (28) | 0.986 / 1.05 | **0.951** / 1.05 | 0.992 / 1.08 |
| A few small (32) | 1.003 / 1.07 | 0.995 / 1.07 | 1.006 / 1.22 |
| Spread (30) | 1.000 / 1.05 | 0.996 / 1.04 | 0.997 / 1.04 |

The small clients' distance from the true coefficients, mean of 20 seeds. FedAvg by row count has 0.115 in the first column.

| Source | 2 + 18 | The large join late | The small join late | Two groups |
|---|---|---|---|---|
| None | 0.44 | 0.57 | 0.62 | 0.57 |
| First uploads | 0.12 | 0.15 | 0.12 | 0.16 |
| Operator | 0.12 | 0.16 | 0.15 | 0.16 |

**Decision.** First uploads are the default, and stated sizes replace them. I had expected that uploads alone could not do this.
Halves gain least, cost two more uploads, and would show the server each client's noise and two more views of its rows. My guess is that a half with fewer rows than parameters moves little, and so looks precise.
I tested halves only as a size, and not as a bound on the blend of a distinct client.

## How a size enters

- **Multiplying the solved weights** is the simplest form, and was best. On the development fleets with a few large clients, the power 0.5 gave 0.884 and the power 1 gave 0.904, against 0.958 without sizes.
  The power 0.5 left late joiners at 0.21 and 0.75 at 0.12 to 0.14, so it is 0.6.
- **Inside the objective**, in the variance, offsets and distances: 0.940, and one fleet lost 50%.
- **The estimate's power:** 2, 3 and 4 gave 0.16, 0.12 and 0.12 on the 2 + 18 fleet.

**A mistake.** A client agrees with the neighbors that were chosen for it. Among 80 equal, noisy clients that raised the self weight from 0.07 to 0.27, and the distance from their mean from 1.56 to 2.68.
Generated fleets showed only 0.5%; a twin test of `fit` found it. The median agreement now counts as at least three standard deviations, which gives 1.60.
Never lowering a neighbor's weight gave 1.56, but 0.14 on the 2 + 18 fleet, and 1.3% more error on `many-small-types`.

**Another mistake.** A stated size was first stored in the client's profile, so a changed setting reached a neighbor only with its next upload. After all sizes were multiplied by 20,000,
a hub's weight was 0.06 instead of more than 0.3, and an offline client kept a size that had been corrected. Each node now derives all sizes from the current setting.
