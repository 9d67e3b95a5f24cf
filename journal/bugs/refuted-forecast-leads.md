# Leads on forecasts that are no bugs

A forecast is a bug if a plain method clearly beats it, and no store with the same input needs the opposite answer.

**A real bakery** (the public "Bread Basket" file). The mean of four weeks beat the agent at six dates. WAPE of weekly orders in percent, without neighbors:

| | Agent | Mean of four weeks | Last week |
|---|---|---|---|
| The last 6 weeks | 23.9 | 21.6 | 24.2 |
| The last 12 weeks | 25.9 | 24.3 | 22.9 |
| The last 6, only lines in the state `selling` | 21.3 | 20.6 | |
| The last 12, only those | 22.8 | 23.5 | |

The gap lies in lines marked `out_of_stock`, which get their earlier demand while the plain methods order nearly 0. The bakery rotates its cakes. A product that a supplier has failed to deliver has the same rows, and needs that order.

**An opening store whose `--like` model a restore has lost** gets equal shares. The cluster's answer, a later version without a lineage, is the one after an erasure of the source, where the copy must go.
The restored cluster does not know the copy, so a later erasure could not reach one that the agent kept. The agent's warning names `enroll --like`, and every line has `check`. This was read in the code, and not run.

**Known issues that have a twin.** They keep their rows and expected failures until a second reader agrees.

| Case | The store with the same input, and its right order |
|---|---|
| Two days of seven times the usual sales, directly before the order | A caterer now buys on those weekdays: 380 instead of 140. The agent orders 175 |
| A peak in the coming weeks of the only earlier year | A yearly festival: three times the usual order |
| Other stores' sixfold peak gives a first-year store 2.5 times | One client has forged the same tensors: the usual order |
