# The conversion of the history filled the disk for good

**Found by** an independent tester (a model) of upgrades.

**Symptom.** With 6 MB free above the reserve, the conversion stopped forever, and every upload got "disk full".

**Cause.** It ran only above `disk_reserve_bytes`, although its end frees three times what it takes. No check counted it before the irreversible step.

**Fix.** It may use the reserve, down to 64 MiB. The first start is refused, unchanged, without half the old file's size beyond that.

**Cost.** A node can refuse uploads until the conversion ends.

**Tests.** `tests/compatibility/test_history_conversion.py` and `test_upgrade_order.py`.
