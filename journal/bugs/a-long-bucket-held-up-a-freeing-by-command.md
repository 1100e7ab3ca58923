# A long bucket held up a freeing by command

**How it showed.** Beside a roll-up by 30 days, `shoal.free_expired` freed nothing of 24 days. That call is the manual's remedy for full disks.

**Found by** a model that tested the operator's tools.

**Cause.** A step of freezing waited for its bucket's end, for up to a quarter of the retention.

**Fix.** It does not wait if the freed cutoff is none that the clock's steps would have set. That needs no new field in the catalog.

**Test.** `TestReadingsThatAreFreedByCommandDoNotWaitForTheEndOfTheirBucket`.

**Cost.** Each call, and some changes of a retention, give one bucket another part. If the clock takes a step before the freezing has caught up, the last bucket waits until the next call.
