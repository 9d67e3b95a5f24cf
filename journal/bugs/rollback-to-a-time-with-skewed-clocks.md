# A rollback to a time keeps later uploads if a clock is slow

**Found by** two independent testers (models), of the models' lifecycle and of the recorded requests.

**Symptom.** One node of three is minutes behind. `rollback --to TIME` reports exact copies, but the models have up to 37 of 42 later uploads.

**Cause.** The point was found by bisection over `received_at_s`. Each coordinator writes its own wall clock there, so the column is not sorted, and one probe of a slow node's row kept everything before it. Versions and earlier rollbacks were then compared by round or by time.

**Fix.** A time now only selects a round (`replacement/points.py`): the one before the first upload, copy or rollback with a later time. The bisection only places a window of 100,000 uploads, which is compared in full. The request is refused if a row after that round is over 5 s earlier than the time, or if the times fall by over 5 s within three times that fall of it. It is also refused if the nodes' clocks differ now by over 5 s, and a row is that near to the time. `--to-round` works in every case.

A running maximum, as one tester proposed, is right for a slow clock among good ones, but discards good uploads after a fast one. The rows do not tell which clock is wrong, so both are refused. A median fails where the slow node takes most uploads.

**Cost.** A record that a pause or partition has delayed by over 5 s looks like a slow clock, so times near it are refused too. A clock that dated all uploads around the time, and was corrected or stopped since, is not noticed.

**Test.** `test_time_is_refused_where_the_clocks_disagree` and `test_time_is_refused_if_a_slow_node_has_dated_all_uploads`.
