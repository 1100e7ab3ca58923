# History that returned from the bucket filled the smaller disks

**How it showed.** Live writes were refused, although the return should stop at three quarters.

**Found by** a model that tested the operator's tools.

**Cause.** The leader looked only at its own disk.

**Fix.** It looks at each member's room, less what the same round has already sent there.

**Tests.** `TestHistoryReturnsFromTheBucketOnlyAsFarAsTheSmallestDiskAllows`.

**What failed.** Nothing else was tried.

**Cost.** None.
