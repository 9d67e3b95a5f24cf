# The tables of effects, promotions and launches could multiply an order by 20

**Found by** a developer (a model) who bounded the [shared seasons](poisoned-season-table.md), and shown by writing extreme rows into a blend.

**Symptom.** One product's coming week changed by a factor from 0.05 to 20, also in a store with 800 days that had run the same kind of promotion for two years.

**Cause.** These tables were clipped only at a log of 3, and a store never compared the shared lift of a kind with its own sales.

**Fix.** A kind's lift is clipped to the store's own estimate and a tolerance, which is 2.5 times without sales and narrows with them. The launch course is scaled to a range of 2.5.
A product's effects are clipped to three to six times their usual deviation.

| Largest factor for a product that sells 20 a day, after 800 days | Before | After |
|---|---|---|
| Effects, at the product's first promotion with a 20% cut | 19.4 | 3.4 |
| Effects, at a usual promotion | 1.02 | 1.03 |
| Kinds, a new one | 20.3 | 2.5 |
| Kinds, one that the store has run | 21.1 | 1.3 |
| Launch course | 20.3 | 2.5 |

**Attempts.** A bound of 0.6 on the promotion's log effect gave 2.5 in the first row, but a store then learned only 2.4 of a real fourfold lift (`test_store_takes_a_product_response_to_a_promotion_that_it_has_never_run`).

**Cost.** A real lift or launch peak beyond these bounds is learned only in part until the store has its own sales. With this change (at the bound of 0.6) and that of [lasting shifts](lasting-rise-followed-slowly.md), `total_error` on one seed went from 9.84 to 9.80%
for new Favorita stores and from 30.1 to 31.2% for their new products. On M5 those were 39.2 in both runs, and 48.8 to 50.3%. Orange juice did not change. None of the three names kinds of promotion.

**What remains.** The factors of different tables multiply, and the level of a product without any sale comes from the table alone, without a bound. A store that has never had the promotion or the product has nothing to check them with, so
[the argument for first-year stores](poisoned-season-table.md#why-a-first-year-store-cannot-be-protected) holds here too (`test_one_store_cannot_double_the_first_promotion_of_another`, an expected failure).

**Test.** `test_table_has_a_bounded_influence_on_a_first_promotion_or_launch`, `test_own_promotions_limit_the_influence_of_a_table`.
