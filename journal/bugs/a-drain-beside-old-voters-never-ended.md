# A drain beside voters of release 0.4.0 never ended

**Found by** a model that tested [the fix](a-sound-file-is-deleted-as-surplus.md) that caused it. No release had it.

**How it showed.** With `--seal-soon`, a `shoal.repair_rate` of 1 MiB and two voters of release 0.4.0, a drain had not ended after seven minutes.

**Cause.** The meta range's leader reads such voters' copies one node after the other, and a read counted for two censuses' time. When one node's copies took longer, its first reads lapsed and were made again, so no file ever had all three.

**Fix.** A read counts for as long as censuses keep asking about it.

**Test.** `TestCopiesAreVerifiedHoweverLongReadingThemTakes`.

**Cost.** A read may be as old as the wait for the surplus copy's deletion. Only the scrub finds damage from within that time.
