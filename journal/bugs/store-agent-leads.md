# Leads about the store agent

**Found by** independent testers (models) of the store agent and the clients, each in one run or by reading. "Fixed" links to the bug's own file, which names its test.

## Orders

| Lead | Verdict |
|---|---|
| A store's first running day counts as complete | Fixed (`test_first_running_day_is_not_a_complete_day`) |
| A week or day that was exported early counts as complete | Fixed for [weeks](running-week-guessed.md) and [days](morning-export-counts-as-day.md) |
| A past `--order-date` uses later sales of its week | [Fixed](order-date-uses-later-sales.md) |
| The days up to `--order-date` close a weekday | [Fixed](order-date-gap-closes-weekday.md) |
| A file stays weekly after a change to daily rows | Fixed (`test_daily_rows_after_weekly_ones_are_days`) |
| ISO weeks under `Week Ending` move by six days | [Fixed](week-ending-date-header.md) |
| `042` and `42` are merged, and their swap keeps the fingerprint | [Fixed](codes-differing-in-zeros.md). Earlier agents cannot match the new fingerprint, which is an upgrade step in the changelog |
| The two forecast files disagree, and a symbolic link is replaced | [Fixed](forecast-files-disagree.md) |
| A leftover unit relists a product | [Fixed](leftover-relists-product.md) |
| A missing row ends a stated stock-out | Fixed (`test_stated_stock_out_outlasts_a_missing_row`) |
| One sale opens a closed weekday | [Fixed](stray-sale-opens-closed-day.md) |
| An 18-day-old store orders for its closed Sunday | As documented: two closed days can be [two holidays](two-holidays-close-weekday.md), so a weekday needs three |
| A return to the previous catalog stops the forecast | [Fixed](earlier-catalog-stops-forecast.md) |
| One-day promotions are diluted in a sparse export | [Fixed](one-day-promotion-diluted.md) |
| So are those with a limit of two or three units | Shown and [open](one-day-bundles-overestimated.md#promotions-with-a-limit) |
| A price cut in the running week is dropped | [Fixed](running-period-loses-promotion.md) |
| A few half-price units of yesterday set the price | [Fixed](excluded-bulk-sale-sets-price.md) |
| Zeros before a launch lower the thresholds for running prices | [Fixed](todays-discounted-sale-sets-price.md) |
| A planned price of one date lasts, and so does an unflagged cut that ended yesterday | As documented. The rows are those of a lasting change of price |
| A 10% cut of yesterday counts a day late | As documented: the [cost](excluded-bulk-sale-sets-price.md) of ignoring markdowns |
| A lasting rise is followed slowly | Shown and [fixed](lasting-rise-followed-slowly.md), also for a [returning level](returning-level-triples-order.md) and an [ended peak](ended-peak-inflates-order.md) |
| Road works, an opening, weak days or a bulk sale of a year ago recur | Shown and [open](single-event-taken-as-season.md) |
| Under a stock column's default, a delivery gap or an off-season counts as demand | As documented, and as in 0.3.0: the file states that the product was in stock. [Launches are exempt](launch-with-stock-column-is-underordered.md) |
| The bounds of the store's and the products' seasons multiply | True by reading, and [open](poisoned-season-table.md#why-a-first-year-store-cannot-be-protected) for first-year stores |

## The reader

| Lead | Verdict |
|---|---|
| The text `1,500` in Excel becomes 1500 | [Fixed](sales-number-and-flag.md) |
| Titled sections are summed | [Fixed](titled-sections-summed.md), also for the [first section](first-section-has-no-title.md) |
| One day below an excluded store is dropped | Shown and [partly fixed](single-day-dropped-below-another-store.md) |
| Days appended below excluded voids are dropped | [Refused](excluded-section-drops-appended-days.md), also [below another store](second-shift-dropped-with-voids.md). Reading them is open |
| `Returns,,3` under each product is a question | Shown and [fixed](product-summary-taken-as-section.md) |
| Sections by cashier, and comments between receipt lines, are questions | As documented: a title in unknown words over repeated days can mean voids. Not run again |
| A no-break space makes a second product | [Fixed](no-break-space-splits-product.md) |
| A return of one unit never moves | [Fixed](single-return-not-moved.md) |
| A coupon counts as a return | Shown and [fixed](coupon-counts-as-return.md), also [beside a markdown](markdown-turns-coupons-into-returns.md) |
| `Order Type`, `Paid online`, trailing delimiters and the like stop a file | [Fixed](needless-questions.md). `Qty` beside `Sold` stays a question, since either can be the units |
| `99¢`, `0.00 EUR`, and mixed units within cells | [Fixed](units-in-cells-summed.md) |
| `0,00 kr` is a promotion | [Fixed](unrecognized-void-title.md) |
| `2.5p` is 0.025 and `2.45p` is 2.45 | Refuted: the first is a price in pence, and the second the British way to write £2.45 |
| Grams are divided twice, and a smaller package counts by weight | Fixed (`test_export_is_read_without_a_question`) |
| One line of two weighings leaves no right answer | Shown and [fixed](ordinary-columns-stop-store.md) |
| A stray quote swallows rows | [Fixed](stray-quotes-swallow-rows.md) |
| One coincidental sum drops every second sale | Refuted by a run: it is a [question](equal-rows-taken-as-subtotals.md) |
| A cut catalog is registered | [Fixed](cut-catalog-registered.md) |

## The rest

| Lead | Verdict |
|---|---|
| A simulation scores today's unfinished day | [Fixed](simulation-scores-unfinished-day.md) |
| Held-out sales decide which sold-out days count | Shown and [fixed](evaluation-forecasts-missing-products.md) |
| 3,000 products with four years need 1,045 MB | Not measured again. The store guide's figures are for two years, and it says that more rows need more memory |
| Cycles crash under libfaketime | Not reproduced in 8 cycles with an offset of one hour. None of 21 crashed without it |
| Large or long-running fleets of agents might be isolated | [Not reached](weights-leads.md) with 400 stores in 20 passes, or 20 stores in 300 |
| Alike pairs that share 80 to 90% of their rows have 5 to 15% more error than in 9cf71ff | Shown and [open](pairs-with-shared-rows.md) |
