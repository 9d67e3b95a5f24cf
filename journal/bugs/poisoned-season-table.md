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
