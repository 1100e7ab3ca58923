# A commit across ranges was saved, and its client was told 40001

**Found by** a review of the last release.

**How it showed.** A coordinator's `Decide` was applied, the reply was lost, and its node was frozen for over a minute. It then said that nothing was written, so a client that retried applied the change twice.

**Cause.** Meanwhile the anchor's leader had finished the commit and released its record. The repeated `Decide` found none and answered `Expired`, which `decide` took for a certain abort.

**Fix.** An `Expired` answer proves nothing while an earlier copy is in doubt, so the client gets `40003`. Commits in one range already had this check. An answer within the deadline is still certain, since no record expires before it.

**Test.** `sim` `TestAFrozenCoordinatorDoesNotDenyItsCommit`. The seeds are too short to reach the sweep, which begins after a minute.

**Cost.** A commit that was really aborted in this way now gets `40003` too.
