# Good readings were rejected as late beside an unrelated DELETE

**How it showed.** A gateway posted in order to a sensor that had once had a reading from a fast clock. Deleting single readings of the day before made 9 to 16 of 20 posts fail as `late`.
A backfill of vacant times lost readings to `rejected_readings` likewise. A tester (a model that wrote none of the code) found it.

**Cause.** After any deletion of a sensor since the request's snapshot, a range skips what would go to a further layer, so that a repeated command cannot bring deleted readings back.
The router called whatever was skipped and missing late.

**Fix.** The result says that a correction was the reason. If no command of the batch is in doubt, the skipped readings were never saved, so the router sends them again as of after
the deletion. Those that the request's own newer readings have passed meanwhile are backfilled. If a command is in doubt, the request fails with an unknown outcome, and may be sent again.
A backfill's rounds that lose to another correction no longer count toward giving up.

**Not done.** Skipping only the times under a newer tombstone. Replicas join tombstones at different moments, and the log of an earlier release would be applied differently.

**Tests.** `router`: `TestGoodReadingsAreSavedBesideADeletionOfOthers` and `TestAReadingIsNotLateBecauseOfItsOwnRequest`.

**Cost.** One optional byte in a result. A request that meets such a deletion takes a further round, and those readings appear that much after the device's others.
