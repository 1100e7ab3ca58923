# A following backup missed the history that a recovery gave up

**Found by** a model that tested 0.6.0 (N967).

**How it showed.** Moments after `shoal recover` restored readings that the cluster no longer had. Once those were loaded again, no moment could be restored, though `verify` passed.

**Cause.** The recovery ended the feeds' positions only at its start. The follower copied its tables again at once, from a cache that still had the lost segment, and the giving up logged no change.

**Fix.** Positions also end just before and after segments are given up. From cluster version 8, none is given in between, so no moment falls there. An order that stops midway leaves that refusal, and the next ends it.

**Tests.** `recovery`: `TestPositionsEndAfterHistoryHasBeenGivenUp` and `TestNoPositionIsGivenUntilARecoveryHasEndedGivingUp`.

**Cost.** A recovery that gives up history takes half a second longer.
