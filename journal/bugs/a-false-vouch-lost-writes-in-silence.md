# A false vouch lost writes in silence

**Found by** a model that tested 0.6.0 (C806, C807).

**How it showed.** The holder of an acknowledged write did not stop, and overwrote or deleted it. That took a write of its last 64 ms, or over 32 ranges that merged meanwhile.

**Cause.** The holder compares only entries that its disk knows to be committed, and 0.6.0 had dropped the second round that made sure of that.
A range also remembered only 32 leaps of terms, and the pieces of a split none.

**Fix.** The second round is back at every version. A range keeps 4,096 leaps, and its pieces inherit those of ranges that were merged away. Leaps decide nothing that is replicated, so replicas of 0.6.0 may keep fewer.

At first the pieces inherited all. A model that reviewed this suspected that a piece would then stop its parent, once that had been recovered from before a true vouch.
A unit test shows that. Real nodes did not, in four runs, since `shoal recover` revives a copy that missed a split under a new id.
A recovery now also forgets its range's leaps (`TestARecoveredRangeIsNotStoppedByALeapThatItGaveUp`).

Stopping at any entry that a leap cuts off costs no round. But a holder cannot tell an entry that its peer has forgotten from one that never arrived, so every true vouch under load would have left two histories.

**Tests.** `replica`: `TestAReplicaKeepsAWriteOfItsLastMomentThatTheRangeWentOnWithout`, `TestAWriteThatIsNotSecureHasAnUnknownOutcome` and `TestAHolderKeepsItsWritesThroughManyMergesAndASplit`.

**Cost.** Three nodes on three cores of a shared and busy machine, with and without the round in turn, in ms. Only the last row stands out from the noise.

| | Without | With |
| --- | --- | --- |
| `veltra` at scale 0.1: query p99 | 41.5, 24.8, 31.6 | 26.9, 30.8, 25.7 |
| Its write acks, p50 | 72.7, 14.8, 25.0 | 18.7, 41.5, 17.7 |
| Its cores | 0.96, 1.03, 1.17 | 1.03, 1.01, 1.02 |
| A lone `INSERT`, p50 | 2.9, 5.2, 3.0 | 2.8, 2.2, 3.9 |
| The same while a voter is down | 2.2, 2.0, 2.7 | **5.4, 3.6, 7.0** |
