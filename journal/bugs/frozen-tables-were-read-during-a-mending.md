# Frozen tables were read and deleted from during a mending

**How it showed.** While a roll-up got `58000` after `shoal recover`, `SELECT` on its `frozen_*` table gave only some of the parts. A `DELETE` took only those, and the mending brought the rest.

**Found by** a model that tested the fixes to recoveries, by reading.

**Cause.** Only the scans of a roll-up itself were checked.

**Fix.** Every scan of a table that has frozen parts is checked, except the freezer's own.

**Test.** `TestARollupIsRefusedUntilWhicheverNodeLeadsItsRangeHasMendedIt`.

**Cost.** A look-up in a map for each scan of a query.
