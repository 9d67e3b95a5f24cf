# Leads from a retest of the store agent

**Found by** an independent tester (a model), with one run each. None has had an attempt at a fix.

- After a lasting rise from 5 to 70 units a day, the weekly order (490) is 38 after 2 days and 165 after 14. Commit 9cf71ff had 61 and 183.
  `test_order_follows_a_rise_that_has_lasted_two_weeks` repeats it.
- A mature store with three weeks of road works a year ago orders 55 for 140, and one whose opening was a year ago 205, as in 9cf71ff.
- The prices `2.5p` and `2.45p` are read as 0.025 and 2.45.
- With weighed and packaged products, and one weighed line of two units, neither answer to the question counts both kinds rightly.
- Pairs of alike clients that share 80 to 90% of their rows have 5 to 15% more error than in 9cf71ff (three runs).
