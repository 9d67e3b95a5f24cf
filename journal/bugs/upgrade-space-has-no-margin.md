# An upgrade passed its space check and did not finish

**Found by** an independent tester (a model) who tested the operator's tools.

**Symptom.** Nodes with 160 MB of uploads from 0.1.0 or 0.2.0 got the space that the refusal had named. They converted their ledgers and stayed `repairing`, with 5 of 200 uploads left. Nothing was lost.

**Cause.** The estimate counted only the fragments, and no padding, index, or growth of the ledger. For 0.1.0 its earlier excess had hidden that.

**Fix.** The check adds 2% and 64 MiB. Uploads that arrive during the conversion need space of their own.

**Cost.** An upgrade asks for that much more.

**Test.** `test_space_that_a_refusal_names_suffices_for_the_upgrade`.
