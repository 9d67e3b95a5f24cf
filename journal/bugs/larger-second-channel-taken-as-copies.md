# A larger second channel under an unknown header counts as a later export (open)

**Found by** the maintainers in a comparison of generated files, and by an independent tester (a model) of the late client fixes, in 7 of 81 files. Release 0.5.0 sums these rows, which is right.

**Symptom.** In daily totals, a second channel under a header such as `Source` sells most products on some days, and its rows come second and have more units. The reader asks. `rows=keep` gives the right total, but a saved `rows=drop` removes the first channel's rows of those days, which the report lists as left out.

**Cause.** A later export of the day with another status or count has the same rows, and only the header tells them apart.

**Failed attempt.** Taking every such column for a channel summed a re-exported day without a question: see [partly-repeated-day-is-summed.md](partly-repeated-day-is-summed.md).

**Rejected.** Taking a change that recurs on three days for a channel would do the same to a long file with three re-exported days.

**Fix left to try.** An option that names the channel's column. Until then, name it `Channel`.

**Test.** `test_saved_answer_keeps_a_larger_second_channel_under_an_unknown_header`, expected to fail.
