# A single event of the previous year is repeated

**Found by** two independent testers (models), who tested the store agent and the clients.

**Symptom.** In a store's second year, three weeks of road works a year ago give an order of 55 for 140, the weak weeks of its opening 205 for 140, and a bulk sale 362 days ago 187 for 70. Release 0.3.0 is similar.

**Cause.** The store's own season and its earlier years both come from that one year.

**Why it stays open.** Take a store beside a university, whose sales fall in the same three weeks of every year, among neighbors without such a dip. Until those weeks come again, its export and every upload of the federation
are those of the store with road works. Any rule orders the same for both, and is wrong for one. The same holds for a yearly order of one product. Following the neighbors instead would give up such seasons,
and the [protection of mature stores](poisoned-season-table.md#mature-stores) from a false table. Rows with `in_stock` false keep such days out of the season.

**Test.** `test_single_dip_of_the_previous_year_is_no_season`, an expected failure.
