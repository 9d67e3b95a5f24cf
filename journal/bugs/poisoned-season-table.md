# One store's season table multiplied another store's order

**Found by** the threat model's own review, and shown by an independent tester (a model) who tested the store agent.

**Symptom.** One of four clients changed `demand3.store_season` for the next seven dates, and another store ordered 11 times its demand.

**Cause.** The tables are scaled down so that they do not count in distances, and held-out days cannot judge coming dates.

**Fix.** A forecast ignores the shared store season, or the product seasons, if that table moves the whole store's coming week by over 2.5 times from the four weeks before.
The bound rises by the largest such jump that the store itself had around the same time a year earlier.

I rejected a check on the server on paper. A mature store among new ones has tables ten times as large as theirs, and that is what they are to learn from.

**Cost.** With this bound and the changes of the default rule, 12 stores over 25 rounds keep their WAPE of 8.92% on Rossmann, and go from 16.71% to 16.74% on Favorita (one seed).

**Limits.** A change within the bound, a slow ramp, or a change for a few products still passes: it looks like a real season. A new store gets a true store-wide jump beyond the bound [only in part](shared-peak-ignored-above-bound.md), or not at all.
The agent does not report an ignored table.

**Tests.** `test_one_store_cannot_multiply_the_coming_week_of_another`, and `test_jump_that_the_store_had_a_year_before_is_forecast` for the other side.
`test_one_store_cannot_double_the_coming_week_of_another` is expected to fail.

## Mature stores

A store that has seen the dates itself now [weighs its own season](noise-harms-mature-stores.md), and the shared one moves that by at most 13%
(`test_one_store_cannot_double_the_coming_week_of_a_mature_store`).

A shared product season is clipped to the range between 0 and the product's own season in that week and the adjacent ones, plus 0.1 and one standard error of its weekly units. Weeks in which the product was
not observed have no such bound (`test_product_seasons_cannot_multiply_the_coming_week_of_a_mature_store`, `test_mature_store_keeps_the_shared_peaks_of_its_own_and_of_new_products`).
I chose a bound over a weighted mean with the own season, because the store's forecast already regresses on its earlier years. A slow product has a wide bound: 0.8 at two units a week and one year.
With 12 Favorita stores that average their uploads for four rounds, the error of totals in three windows was 5.56, 9.06 and 8.71% without the bound, and 5.56, 9.01 and 8.71% with it.
The tables of product effects, promotions and launches were [bounded later](poisoned-offer-and-launch-tables.md).

## Why a first-year store cannot be protected

Take two fleets of three young stores and a fourth. In one the fourth is honest, and really doubled in the coming week of last year. In the other it runs the same agent on
invented sales with that peak. Every upload is the same, so any rule on the server or in the agent gives the same forecast in both. A young store has no sales of those dates to
check it with. Learning the peak in the first fleet is the purpose of the table. A median over stores would help only where honest mature stores are the majority, and needs
their single uploads, whereas a model is a weighted sum.
