# A recovery lost a roll-up's history, although the survivor had its readings

**How it showed.** A range was recovered from a replica that had been down during a freeze. The roll-up then counted 247 of 2,400 readings.

**Found by** a model that tested freeing.

**Cause.** Frozen parts are writes to the range, and how far they reach is in the catalog. Each node freed its readings by the catalog alone.

**Fix.** A node frees readings only once all its replicas are closed past the parts. The node that a range restarts from frees no more until it has frozen that range again, at the cuts that the stored parts show. It replaces a part only by one that counts more readings.

**Not chosen.** Setting the catalog's frozen time back would empty those buckets in every other range, which has freed the readings.

**Tests.** `TestARevivedRangeFreezesAgainWhatItHadMissed`, `TestANodeFreesNoReadingBeforeItsReplicasHaveTheFrozenParts`.

**Cost.** Freeing a table with roll-ups starts 5 s later, and waits on a node while any of its replicas is behind or has no majority. A small file keeps the duty to mend through a restart, from cluster version 6 on. Where a table has several roll-ups and a bucket was partly freed, its rest is not mended, since it could be counted twice.

**A bug of the fix.** At first nothing was freed on real nodes, since a range that is seldom read closes only on demand. The node now asks for that (`TestFrozenReadingsAreFreedInAClusterThatNobodyReads`).
