# Each replacement of a lost secret drew new noise for the same sales

**Found by** a review of the [fix for lost state](state-loss-shares-range.md).

**Symptom.** The last 16 weekly totals could be averaged out of the uploads. With an unreadable secret, the profile had no noise at all.

**Cause.** The profile and the lifts of promotions were uploaded under any secret, or none.

**Fix.** Without its original secret a store returns both as the cloud model had them. The earlier test demanded equal keys from nothing, which is impossible unless the key
derives from the token, and head office knows that. The cost is that such a store keeps the profile of its last blend, so its neighbors do not follow its changes.
Its network is still trained, with new weights for the recent periods.

**Test.** `test_store_without_its_lasting_secret_writes_no_table`.
