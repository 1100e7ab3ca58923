# An unfinalized cluster kept the bugs of 0.4.0

**Found by** a model that reviewed the known issues.

**How it showed.** At cluster version 5, a recovery miscounted roll-ups, a held-up `DELETE` was applied by only some replicas, and a restore kept an overwritten text.

**Cause.** Each fix needed a command or a field of version 6, which 0.4.0 could not read.

**Fix.** This release never runs beside 0.4.0, and serves no client below version 6. The branches for version 5 are gone, so a recovery during the migration announces its mendings too.

**Tests.** `TestNoClientIsServedBelowVersion6`, `TestNoReleaseBeforeAFinalizedLastOneRunsBesideThis`, `TestAMendingNamesTheBucketsThatItCannotVouchFor`.

**Cost.** A cluster of 0.4.0 stops all nodes to upgrade, or goes through 0.5.0.
