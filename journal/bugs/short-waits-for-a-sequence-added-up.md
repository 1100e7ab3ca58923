# Short waits for a sequence added up to a refusal

**Found by** a tester, in the [check at `357112c`](../independent-check.md#the-check-at-357112c). Release `8c18952` has it too.

**How it showed.** With 57 clients on one sequence and three healthy nodes, long statements got `53000` or `40001`. With links of 10 ms, all 21 `INSERT`s of 5,000 rows did, 23 of 24 slow `COPY`s, and 62 of 747 single rows.
With 30 ms, every long statement did, and over half of the single rows. With no delay the tester saw it, and a repeat did not.

| Cause | Fix |
| --- | --- |
| A statement draws 1, 2, 4 values and so on, and every draw's waits were charged to its one deadline. So were those of a cursor's fetches, of a run of `setval`, and of a long script's first 2 s | From its second change of a counter, a statement is not charged for steps that succeed within 400 ms, [like a `TRUNCATE`](truncate-ran-out-of-time-between-distant-nodes.md). That includes the steps of the change that it waits behind. A `COPY`, a long script and a statement that is 2 s old start so |
| A shared change ended at its leader's deadline, for younger requests too | Any member can lead, and one of many steps is preferred. The others draw again if the leader runs out of time |
| A change had its leader's seniority, so old requests on two nodes starved the third | Changes of a counter rank by when they began |
| A request sat out one contest with other nodes before its own began | Each new attempt also serves those who have come since |

A `VALUES` list now takes its values in one draw, so it needs no exemption and keeps its 2 s. The same loads then had no refusal with 0, 10 and 30 ms, and no value repeated or fell.

**Twins,** found by reading. A long request waited for one outage twice: behind another's change and in its own, or in its commit and in giving values back.
Correlated subqueries, lateral joins, recursion and a large upsert were not refused with 30 ms.

**The client with no answer** was probably only slow. A statement that may write reads the clock after each `pg_sleep`, to check its rights, so 140 sleeps of 20 ms took 28 s with links of 30 ms.
Two such clients looked stuck in a repeat, and the nodes' stacks showed them in that sleep and that read. No wait for a counter was found that lacks a waker.

**Tests.** `sql` `TestShortWaitsForASequenceDoNotAddUpToARefusal`, `TestAStatementThatDrawsManyValuesIsRefusedSoonAfterAnOutage`, `TestAListOfRowsTakesItsSerialsWithinOneDeadline`, `TestARequestIsNotRefusedASequenceByAnOlderOnesDeadline`,
`TestAChangeOfASequenceThatIsTriedAgainServesNewcomers`, `TestALongRequestWaitsForASequenceOnceInAnOutage`, `TestARefusalDoesNotWaitForValuesToBeGivenBack`; `sim` `TestAnOldRequestDoesNotPassOthersAtASequencesCounter`.

**What failed.** The first two fixes alone. Long statements then lived to be senior, and 104 of 1,102 single rows were refused with 10 ms.

**Cost.** A statement of many draws that is over about 1.5 s old when it meets an outage is refused some 400 ms later, and so more than 2 s after it arrived. It used to be refused with no outage.
That holds however few its values are, since nothing tells how many a query will need: `TestAQueryOfAFewSerialsIsRefusedWithinTwoSecondsOfItsArrival` is expected to fail. A statement that is refused leaves a gap.

**Left.** A message of up to ten statements has one deadline, so eight single-row `INSERT`s in one were still refused with 10 ms. Exempting it would make its refusals late.
`TestAShortMessageOfSerialInsertsOutlastsABusySequence` is expected to fail.
