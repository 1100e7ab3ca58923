# A query that looked at a migration was told that its snapshot was lost

**Found by** a full run, in which the scenario `reboots` of `shoal torture` failed. No release had it.

**How it showed.** Just after `shoal vouch`, the first query of a `REPEATABLE READ` got `72000`. A query that has returned nothing should start again.

**Cause.** While a migration is pending, a query reads its receipt before it runs, so as to see all of it or nothing. That read stood outside the loop that starts a query again.
The failed run's nodes were gone, so this is from the code, and a unit test gives the same error.

**Fix.** `Committer.Whole` replaces a lost snapshot. A query that has started again for 4 s now gets `40001`, where it got `72000` for a snapshot that it never chose.

**Tests.** `sql` `TestAQueryStartsAgainIfItsSnapshotIsLostToItsLookAtAMigration` and `TestAQueryWithNoTimeLeftToStartAgainIsToldToRetry`. Both fail without the fix.

**Wrong guess.** The 4 s looked like the cause, but the error came 0.2 s after the vouching. Letting the judge accept `72000` there would have hidden the fault.

**Cost.** None.
