# The precisions of product effects showed a store's size

**Found by** a review of the [fix for daily sales](daily-sales-in-upload.md).

**Symptom.** They grew with the units sold.

**Cause.** They followed the noise of small counts.

**Fix.** They depend only on the periods observed and their offers, at a fixed variance. A slow store's estimates, which are shrunk toward 0, now weigh as much as a fast one's.
I rejected shrinking toward the cloud model on paper: two uploads from different cloud models would show the factor.
The noise in the rows still shows how much sales vary. Hiding that would take a slow store's noise for every store.

**Test.** `test_upload_does_not_tell_a_small_store_from_a_large_one`.
