# A range that was recovered from a replica which was catching up never served its history

**Found by** a review of the last release.

**How it showed.** After `shoal recover`, every query that reached past memory failed with `53000`, for good, and the range never got a second voter.

**Cause.** The revived replica kept its list of missing history, and no peer was left to fill it. The plan also preferred any complete copy, however old, to one with every row.

**Fix.** The newest log is revived. It first takes what history it lacks from the other survivors, out-of-date ones included, and then gives up the rest in the same save as its new
state. Its rollups go too, since they may cover blocks that never came, and sums would then disagree with scans. The plan says from when readings may be lacking.

**Tests.** `replica`: `TestARecoveryGivesUpHistoryThatNeverCameAndServesTheRest`, `TestSalvagedHistoryOutlastsARecovery`.

**What was not kept.** Deleting only the rollups over the gap is unsound: a reader takes neighbouring rollups to have no readings between them.

**Cost.** In such a range, windows of over five hours from before the recovery read blocks in place of rollups, for good.
