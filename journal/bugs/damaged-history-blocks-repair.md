# Two damaged old lineages kept a replaced node `repairing`

**Found by** an independent tester (a model) of the core's leads.

**Symptom.** One bit flipped in a different old lineage on each of two nodes, and the third was wiped. It failed 660 copies in 70 s, although every row was
intact somewhere.

**Cause.** The receiver rejected a page of up to 65,536 rows for one bad checksum. It did not compare the key columns with the rows either, so a flipped key
would have spread to the new node and hidden the row there.

**Fix.** The receiver stores the intact rows of a page. The page is complete once it has a row for the key of each damaged one, from any sender. No message
or format changed.

**Rejected.** The obvious fix is a sender that verifies what it exports, as it does for the state. A sender that finds damage exits and replaces its file. Here
both senders would do that at once, beside a wiped node, and two flipped bits would become the loss of the whole ledger. A row that is damaged on every
peer still keeps the node `repairing` until it expires: giving it up cannot be undone, and the log names its key.

**Cost.** The receiver decodes each row, where it only computed a checksum. Not measured.

**Test.** `tests/ledger/test_history_damage.py`: `test_history_is_copied_from_two_senders_with_different_damaged_rows`.
