# A long commit waited twice for one outage

**Found by** a tester, a model that wrote none of the code, while a `TRUNCATE` counted as a large write. No release had it.

**How it showed.** Three of five nodes were paused under eight clients that inserted 1,800 rows across two ranges. 15 of 61 got `40003` 3.2 s later, where 2 s are promised.

**Cause.** A long request has 1.5 s for each step. A commit that could not get its parts confirmed in that time then asked the meta range for a verdict, which the same outage had taken, and waited as long again.

**Fix.** The verdict gets what is left of 1.85 s from the start of the confirmation, and at least 200 ms. If it is to abort, the commit ends with the confirmation's error, since another attempt would wait once more.
The same clients are now refused within 1.85 s.

**Test.** `sim` `TestALongCommitAcrossRangesIsRefusedInTimeAtEachStep` starts five kinds of outage at every step of a commit.

**Cost.** A large commit that loses a range in its last step, while the meta range takes over about 300 ms to answer, gets `40003` where it might have succeeded.
