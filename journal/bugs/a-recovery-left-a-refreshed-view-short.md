# A recovery left a refreshed view short

**Found by** a model that tested 0.6.0 (B806).

**How it showed.** A view showed one of two rows, with no error, until its next refresh an hour later.

**Cause.** The survivor had missed the last refresh, and the view's state lay in another range.

**Fix.** A recovery marks every view as not filled before it revives a range of data, and the schedule refreshes such a view at once.

**Test.** `recovery`: `TestARefreshedViewIsNeverShortAfterARecovery`.
