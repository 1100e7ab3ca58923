# A roll-up counted too few readings while it was being mended

**How it showed.** For 45 s after `shoal recover`, a roll-up answered with 1.2 to 7.4 of its 7.68 million readings. A backup of that time would have lacked those parts for good.

**Found by** a model that tested the operator's tools. The manual had it as an exception.

**Cause.** Only the survivor knew that it was mending.

**Fix.** While the catalog announces a mending, queries and backups of roll-ups that have frozen parts get `58000`.

**Tests.** `TestARollupIsRefusedUntilWhicheverNodeLeadsItsRangeHasMendedIt`.

**Cost.** It needs cluster version 6.
