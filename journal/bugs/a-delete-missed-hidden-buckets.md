# A DELETE missed buckets that a roll-up's retention hid

**Found by** a model that tested locks and corrections, and wrote none of the code.

**How it showed.** The `DELETE` got no `55000`, and the device's buckets came back with a longer retention.

**Cause.** The check read the roll-up as a query does.

**Fix.** It reads all that the roll-up has not freed.

**Tests.** `TestADeleteLeavesNothingInBucketsThatALongerRetentionShowsAgain`.

**Cost.** Such a `DELETE` needs a bound on its time until those buckets are freed.
