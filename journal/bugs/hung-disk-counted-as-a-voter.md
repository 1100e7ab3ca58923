# A node whose syncs hung stayed ready, and a voter, for ever

**How it showed.** One voter's syncs stopped returning. It was live and ready, and nothing replaced it, so restarting another voter stopped the range's writes.

**Found by** a tester, a model that wrote none of the code.

**Cause.** Only an error counted as a failed disk.

**Fix.** A write of the log that outlasts 20 of the host's reviews, a second apart, stops the replicas as an error does. They restart once the disk takes writes again.

**Test.** `TestADiskThatHangsStopsTheHostAndNotTheRange`.

**Cost.** A disk that stalls for 20 s and then goes on costs its node a restart in place.
