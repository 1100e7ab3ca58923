# A mending died with its node

**How it showed.** A survivor was killed while it mended, after its range had three voters again. The table answered, but its roll-up still got `58000` after 90 s. By the code, that would have lasted an hour, and the readings would then have been freed unfrozen.

**Found by** a model that tested the fixes to recoveries, roll-ups and backups, and wrote none of them.

**Cause.** Only the survivor's folder had the spans, and the catalog's mark lapsed by the clock.

**Fix.** The catalog has the spans, and whichever node leads a span's first range mends it. The survivor's file is gone. A leader gives up only after it has itself failed for an hour, so a cluster that is off loses nothing. Queries of other spans answer meanwhile.

**Tests.** `TestARollupIsRefusedUntilWhicheverNodeLeadsItsRangeHasMendedIt`.

**Cost.** At first, [a mending that always failed never ended](a-failing-mending-never-ended.md).
