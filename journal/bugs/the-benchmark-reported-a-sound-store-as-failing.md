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

**The case** fixes the pool at 24 connections after the loss, which need a mean below about 45 ms. It ran on six shared cores, of which the host took up to a fifth, and is **not confirmed three times**.

| Build | Runs of the case | Its control |
| --- | --- | --- |
| Before a full pool spared its connections | Two failed, with 12,827 and 2,100 queries (the witness's median was 43 and 37 ms). Seven could not tell (72 to 179 ms), nor could one at a third of the rate | Could not tell (59 ms) |
| [After that](../the-generators-pool.md) | One was right, with no failure (34 ms). Two could not tell (179 and 214 ms) | Could not tell (70 ms) |

Wherever the clients' figures were kept, all three fell behind alike and went on completing queries. 0.6.0's generator passed the control once (40 ms).

**Cost.** A query that waits out a stall of 2.5 to 5 s in the generator now counts as failed, and not as slow. All clients of a run must be of one build.
