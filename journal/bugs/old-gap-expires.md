# An upload into an old gap in the sequences got `expired`

**Found by** the project's own review, and reproduced by an independent tester (a model) who tested the clients.

**Symptom.** After 64 later skipped ranges, an HTTP client's attempt at a skipped sequence got `expired` within seconds. That is also the answer for an applied upload.

**Cause.** `add_sequence` bounds the ranges that the ledger holds for a client, and counts the lowest gap as used. Nothing recorded that it was one.

**Fix.** From log version 6, an upload's row says where the unused range below it began. For a used sequence without a receipt, the node reads the client's next row. If that has skipped the sequence in a round whose
history is retained, a receipt would be retained too, so there never was one. The upload then gets `sequence_conflict`, and a read `not_found`. That code already tells every client to take a higher sequence, whereas it
would repeat a refused upload forever. The fault checker accepts it for an uncommitted sequence below 63 that may be gaps.

| Rejected | Why |
|---|---|
| Keeping all gaps | A client whose sequences are timestamps would grow the state with each upload |
| Recording the gap in the upload that closes it | Finding that row takes a scan of the client's whole history |

**Limits.** Rows of earlier versions, and those that 0.4.0 exported, lack the field, so their gaps still get `expired`. The answer trusts that a quorum without a receipt has not lost it.

**Cost.** One byte in most rows, and one lookup before each `expired` for a sequence.

**Test.** `tests/http/test_closed_gaps.py`. For imports, `tests/transfer/test_imported_gaps.py`.

**Failed attempts at imports.** Each answered "never applied" for an applied upload, whose client would then apply it twice.

| Attempt | Result |
|---|---|
| Carry `gap_start` through the export, the backup and the import's record | A gap that was filled, and whose receipt had expired at the source, got the conflict (`tests/transfer/test_imported_gaps.py`) |
| Export it only above the source's history horizon | The same if the gap is filled, and that receipt expires, between two pages. The known case still failed, since imported rounds were below the destination's horizon |
| Also trust imported rows until the destination's first expiry | The known case passed, for a move and a restore. The wrong answer between two pages remained |

[The fix](../retention-across-imports.md#closed-gaps) keeps the source's horizon at the last page in the replicated state, from log version 7. Rows from before log version 6 cannot be fixed once receipts have expired:
nothing then tells a closed gap from an expired upload.
