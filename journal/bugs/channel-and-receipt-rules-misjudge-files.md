# The last repairs of the sales reader misjudge three kinds of file

**Found by** an independent tester (a model) who read those repairs. **Open.** Each is the other side of a repair whose own bug was judged as bad or worse, so none was undone, and no further rule was tried.

| Symptom | Cause | 0.5.0 | Strict xfail |
|---|---|---|---|
| A corrected export under a column `Revision` is summed: 24,578 for 22,257 | Later rows with fewer units count as a second channel | Sums it too | `test_corrected_export_with_fewer_units_and_another_label_gets_a_question` |
| A saved `rows=drop` leaves out a channel under `Channel description`: 16,674 for 18,481 | The channel's word must end the header, so that `Shift closed` is no channel | Sums it rightly | `test_saved_answer_keeps_a_larger_second_channel_under_an_unknown_header` |
| Two tills that are sorted by receipt number get a question | Equal first lines of one receipt number on consecutive days count as a repetition | Reads it | `test_two_tills_that_are_sorted_by_receipt_need_no_question` |

The first two have one cause: a correction and a second channel can have the same rows, and the saved answer does not name the column that it was given for.
