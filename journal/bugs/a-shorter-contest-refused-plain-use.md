# A shorter contest refused plain use

**Found by** a tester, a model that wrote none of the code, within an hour of [the queues](contended-commits-starved.md) and [the limit of 1.5 s](contended-write-had-two-deadlines.md). No release had it.

**How it showed,** on three healthy nodes:

1. With 150 serial tables and syncs of 5 ms, every backup got `40001`. With 90, a backup held up inserts for 1.25 s.
2. An `INSERT ... SELECT` of a few seconds into a serial table got `40001` or `53000`, seven times of seven, while another node inserted single rows.
3. Four clients that updated the same 65 rows got `40001` one time in ten, and one that updated 900 starved those who updated one of them.
4. With syncs of 40 ms, 16 clients on one row got `40001` for 28 of 74 updates.

**Causes.** A request had one contest for all its commits, and its own computing between them counted as waiting. A counter is read by a commit that is meant to conflict, and a backup made one for each, and kept their places.
Commits of over 64 rows were outside the queues. A wait for its turn on its own node made a commit old enough to queue at once, and a queued commit takes two rounds. And 1.5 s is only a dozen such commits on a slow disk.

**Fix.** The limit is 4 s again, and a contest no longer counts as waiting. It ends when a commit succeeds. Counters are read a thousand at a time, and their places are given up.
Every commit that is not large keeps a place, and all yield to one. A commit races for 100 ms from its first attempt before it queues.

**What lost.** With 200 ms of racing, 25 of 672 upserts by 200 clients were still refused.

**Tests.** `sql` `TestReadingManySequencesIsNoContest`; `sim` `TestARequestMayWinOneContestAfterAnother`, `TestAWriteWaitsOutThreeSecondsOfRivals`, `TestCommitsOfManyRowsKeepPlacesAndYieldToThem`,
`TestACommitRacesForItsRowBeforeItKeepsAPlace`. `queues` `TestFullQueuesStillKeepPlacesForFewRows` checks the bound on their memory.

**Measured.** Clients with no pause, for 6 to 25 s on a crowded machine: the share of their statements that failed.

| Clients | Sync | Before the queues | Now |
| --- | --- | --- | --- |
| 200 on one row | 5 ms | 23% | None |
| 8 on the same 100 rows | 5 ms | 46% | None |
| 16 on one row | 40 ms | 25% | None |
| 4 that transfer between four rows | 40 ms | 19% | None |
| 8 that transfer between four rows | 40 ms | 57% | 54% |

The last release refused none of the first, 18% of the third and 36% of the last. More writers than a row can serve in 4 s are still refused, and so is a write that has waited long for slow disks at 1.85 s.

**A later find.** A third tester saw updates of a busy row that call `nextval` fall from 39 a second to 6, with `40001`. The counter's commit took the request's one ticket, and left the row's place to nobody.
Tickets are now kept by table (`TestACommitKeepsItsPlaceAcrossAnotherOfItsRequest`).

**Cost.** [The late `40003`](contended-write-had-two-deadlines.md) is back. A leader's queues may take some 30 MB.
