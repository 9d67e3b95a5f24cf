# The last leads of the store agent

| Lead | Verdict | Evidence |
|---|---|---|
| With 3 to 5 periods, beside products that sell a million units, a steady 9 is forecast as about 70 | Shown and fixed. A smaller case is open | 72 before and 10 after [the fix](bugs/large-products-multiply-a-level.md) |
| Mature stores of weekly M5 and orange juice have 3 to 4% more error than with 0.3.0 | Shown, and open | 2.3 to 3.9% on each of three seeds. On M5 it is [the privacy noise of the product seasons](bugs/noise-harms-mature-stores.md#open-weekly-stores-with-few-seasons) |
