# Dropping any table ended the long scans of every range

**How it showed.** A minute after two small tables were dropped, a long scan of another plant's readings got `53000` on an idle cluster.

**Found by** a tester, a model that wrote none of the code.

**Cause.** Every range is told of each drop, and revoked all its open views.

**Fix.** Only a range that held the table does (`TestDroppingATableThatARangeNeverHeldEndsNoneOfItsReads`).

Such a range then still ended the reads of its other tables. A view now learns which tables were dropped, and fails only if its query reads one of them, or names no tables
(`TestDroppingATableEndsNoReadOfAnotherInItsRange`, `TestDroppingATableOfReadingsEndsNoReadOfRows`).

**Cost.** None.
