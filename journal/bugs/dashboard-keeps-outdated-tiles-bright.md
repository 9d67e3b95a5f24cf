# A client's outdated heading and tiles looked current

**Found by** an independent tester (a model) who tested the dashboard.

**Symptom.** Without a quorum, "online, last upload 62 s ago" stayed bright, and the tiles showed another version than
the address.

**Cause.** A failed request dims only its card, and the heading and tiles are outside that card.

**Fix.** They are dimmed with it.

**Test.** `test_heading_and_tiles_are_dimmed_while_the_history_is_refused`, which injects the 503 in the browser.
