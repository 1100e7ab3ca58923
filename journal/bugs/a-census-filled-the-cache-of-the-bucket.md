# A census filled the cache of the bucket

**Found by** a run of CI, in which two tests of the bucket failed within two seconds.

**How it showed.** In `TestADamagedObjectIsReportedAndCanBeGivenUp`, a read of a damaged object was answered.

**Cause.** A node that begins to take the census, as after an election, reads the index of every object. It read through the cache, which fetches an object's last four blocks, and so all of a small one.
After a restart of all nodes, one of them so answered while the bucket was down. Its count was right, and cached frames are checked.

**Fix.** The census passes the cache by.

**Test.** `TestACensusFillsNoCacheOfTheBucket`.

**Cost.** The search for abandoned readings waits up to 31 s for a silent bucket, and not 4 s. No census waits for it.

**The other test.** `TestAQueryOutwaitsASlowBucketOnAnotherNodeAndIsThenCached` got `53000`. That repeats with no hedge of heavy reads: in one of three runs in which the process was stopped eight times for 0.3 s as the query began.
Nine runs with one stop of up to 2.1 s were answered. A starved node may refuse so, and nothing was changed for it.

**Undone.** That fix made `TestAnObjectIsWrittenAgainOnlyOnceAPieceHasLeftIt` panic, and was taken out with its test.
