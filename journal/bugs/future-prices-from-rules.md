# The future price had a rule for each case

**Found by** an independent tester (a model) of the store agent, in four forms: [today's special](running-day-cut-prices-whole-order.md), [an irregular weekday discount](irregular-weekday-discount-prices-whole-order.md),
[a planned rise](planned-rise-lasts-one-day.md) and [a lasting cut](lasting-cut-after-short-one-is-ignored.md).

**Cause.** A price from today's sales was passed on as a plan row, so one path served an observation and a statement. Its tolerance was too narrow for the first and too wide for the second.

**Fix.** `regular_prices.py` splits all prices of sales, today's too, into three parts. Plan rows then apply to the result.

| Part | Estimate |
|---|---|
| A weekday's ratio | The median of its last three *known* weeks, if all had a discount, relative to the median weekday |
| The regular price | From the usual weekdays only, so a discount's depth does not enter it |
| A temporary cut | One that has not outlasted the ended cuts of eight weeks |

**Rejected.** Choosing the length of a running median by its past error needs no rule, but takes the second day of a special for a lasting cut. Taking every price of the first period for an observation needs no marker, but breaks the promise that a plan lasts.

**Cost.** A lasting cut of under 15% that begins today prices only today, until tomorrow's export. Backtests know the actual prices, so the real chains do not measure this.
