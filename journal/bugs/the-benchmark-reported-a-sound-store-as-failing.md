# The benchmark reported a sound store as failing

**Found by** a model that tested 0.6.0 (G801).

**How it showed.** With `--pool --faults` and three clients, 12% of the queries failed while a zone was cut off. One client completed next to nothing for 21 s, though its remaining nodes answered a witness in 37 ms.

**Cause.** Each client took every nth node by id, so one had six of its nine in the lost zone. Its pool was then too small for its rate. The queue grew to the timeout, and each query was sent just as it expired.

**Fix.**

- Nodes are sorted by zone and machine before they are dealt, so two clients' shares of either differ by one at most. The places come from `shoal.nodes` by address, which also serves `--cluster` and lists given by hand.
- All clients use the nodes that the first one found. On separate machines, one that had started early knew 52 of 180, and dropped 6,022 queries.
- A pool under faults has connections for 100 ms of queries, where it had 25.
- A query that has had no connection for half its timeout is dropped. It stays among the failed ones and in every percentile, and is counted apart as well.
- The report has each client's own delay and wait for a connection, in all and by second. Before, the wait was recorded only for attempts that were answered.

**Tests.** In `bench`: `TestClientsGetEvenSharesOfEachZoneAndMachine`, `TestAClientThatLookedEarlyTakesTheFirstOnesNodes`, `TestAQueryThatQueuesForHalfItsTimeoutIsDroppedAndCountsAsFailed` and `TestAPoolUnderFaultsOutlastsTheLossOfAZone`. In `report`: `TestEachClientsQueueingOutlastsAMerge`.

**The case** fixes the pool at 24 connections after the loss, which need a mean below about 45 ms. With those fixes it was right only once. It first ran on six shared cores, of which the host took up to a fifth.

| Build | Runs of the case | Its control |
| --- | --- | --- |
| Before a full pool spared its connections | Two failed, with 12,827 and 2,100 queries (the witness's median was 43 and 37 ms). Seven could not tell (72 to 179 ms), nor could one at a third of the rate | Could not tell (59 ms) |
| [After that](../the-generators-pool.md) | One was right, with no failure (34 ms). Two could not tell (179 and 214 ms) | Could not tell (70 ms) |

Wherever the clients' figures were kept, all three fell behind alike and went on completing queries. 0.6.0's generator passed the control once (40 ms).

It then ran three times on `3a6e6c7f`, on six cores of its own, with its data in memory, beside four other cases on a 32-core machine. That machine was not quiet either.

| Cores that the host took, of 32 | The case | The witness's median | Its course (the cut lasts from second 8 to 48) |
| --- | --- | --- | --- |
| 8.8 | Could not tell | 62 ms | Over 1% of the queries failed in each of seconds 0 to 32 |
| 2.8 | **Failed**, with 8,080 of 89,794 queries | 35 ms | The p99 was 42 to 79 ms until second 38. Over 1% failed in each of seconds 42 to 53 |
| 6.2 | **Failed**, with 4,163 of 90,402 | 44 ms | The p99 was 2.3 s in second 5. Over 1% failed in each of seconds 6 to 21, and it was 61 ms in second 32 |

The witness was never refused. Beside the first run, neither the control (59 ms) nor the case on 0.6.0 (58 ms) could tell.
The first and third runs were behind before the cut, so the lost zone did not start their trouble. The second held for 30 s without the zone, and why it then fell behind is not known. The clients' own figures were not kept.

**The rest of the cause.** I looked for something in the store that happens 30 s after a cut, or that keeps it slow, and found nothing. On five cores of a shared machine, without the zone:

| Added | Queries took, ms | What followed |
| --- | --- | --- |
| Nothing | 25 | None failed |
| Delays of 8 ms in place of 4, for 6 s | About 50 | The pool's queue grew to 0.3 s, and was gone a second later |
| 30 busy loops for 6 s | About 55 | The same, with 0.7 s |
| Delays of 11 ms from second 30 to 48 | About 70 | **5,578 failed**, in seconds 35 to 48. The witness's median over the whole cut was 47 |

The last is the course of the second run above. 24 connections carry 500 queries a second only while those take under 48 ms. Any longer spell of a busy host passes that, and a median over the whole cut does not show it.
So the fault was still the first one: the pool shrank with each lost node, where an application's keeps its size.

**The second fix.** While queries wait, a pool replaces the connections of a node that has been gone for a second, one at a time, at the other nodes. It ends those stand-ins when the node is back.
Beside the last run above, with the same delays, 0 failed, and the worst second took 1.1 s. The test is `TestAPoolKeepsItsSizeWhileANodeIsGone`.
Alone on five cores, the case was then right three times, and its control once, with no failure. Two at a time on those cores, three runs and a control could not tell (the witness took 47 to 58 ms).

**Cost.** A full pool now logs in to the surviving nodes during a loss, up to 100 times a second. A query that waits out a stall of 2.5 to 5 s in the generator now counts as failed, and not as slow. All clients of a run must be of one build.
