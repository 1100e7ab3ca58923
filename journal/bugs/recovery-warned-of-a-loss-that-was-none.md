# A recovery that lost no write said that some may be lost

**How it showed.** A lead from an earlier review. After giving up readings that no replica had, `shoal recover` and its event said that the newest writes were, or might be, gone.

**Cause.** Every revival had the same text. A range that has its majority stops committing first, so its newest log has every acknowledged write.

**Fix.** The plan says which case it is. **Tests.** `TestOnlyARangeWithoutAMajorityMayLoseWrites`, `TestAPlanWarnsOfLostWritesOnlyIfThereMayBeSome`. **Cost.** None.
