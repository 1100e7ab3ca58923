# Changes that wait for each other

## The problem

Somebody else's load had 500 changes a second to work orders and equipment beside `veltra`, nine in ten on the hot devices. Their p99 was 110, 457 and 836 ms in 0.6.0, and once 4,080.
`order-storm` has four times as many, and a p99 of 18 to 42. So the cause had to lie in how the client sends them.

`scripts/bench-changes` varies that. Six nodes had 24 quiet cores and a real disk, with a quarter of the fleet, 20,000 queries a second and a jump every 7 s. Each figure is one phase of 5 s, in ms.

| A change waits for | Shape | p99 | Mean at the store |
| --- | --- | --- | --- |
| Nothing | `INSERT`; upsert; `UPDATE` by a condition; a transaction | 21; 32; 26; 35 | 13; 15; 9; 19 |
| One of eight sessions | `UPDATE` by key | 25 | 10 |
| **The earlier ones to its device** | `UPDATE` by key, four times | **163, 180, 262, 528** | 14 to 15 |
| | Upsert; a transaction | 215; 749 | 14; 20 |
| The earlier ones of its session, of 16, while the host withheld CPU | `UPDATE` by key | **2,980** | 27 |

No change is slow at the store. The busiest device gets 59 a second, and one that follows another takes two beats, which allows 62. The p99 is the client's own queue, at 95% of its capacity.
That also explains why equal runs differ so much. I had first suspected conflicts, the turns of commits and the row cache, and read those for nothing.

0.6.0 made a [patient](tempo.md) client's commits wait for the beat. But patience goes by the connection, and such an application sends each change through another.

## What was built

| Cause | Change |
| --- | --- |
| A change that has waited for another looks patient | The leader remembers the last stamp of 256 devices. A commit whose snapshot is within 10 ticks of it is urgent |
| A session with a queue stays patient for eight requests, and again after any pause of 16 ms | A commit that comes within 3 ms of its session's last answer is urgent |
| In a range that closes every 2 ms, the other writes still waited for the beat | They go at once |
| One stall counted once for each entry in flight. That lengthened the margin past 20 ms, which ended the quick closing, and the readers' part then grew from there and took 3 s to shrink | A stall counts once. The quick closing goes by the mean commit. While writers wait in line, a clean quarter of a second gives back three quarters of what lies above the usual margin |
| A split's new pieces forgot those writers | They inherit them |
| An upsert took one commit to learn that its row exists, and another to change it | An upsert of one row reads first if its plan's last run updated |

| Option | Verdict |
| --- | --- |
| All commits are urgent, as in 0.5.0 | In the model, `veltra`'s own hot range then sends 3,750 frames a second in place of 1,680 |
| A range closes quickly from some rate of commits | Reasoned. It misses one row with 70 changes a second, and a hot spot that is cut into several ranges |
| The margin grows only after two bad windows | Reasoned. Readers on machines that stall once a second would pay |
| The usual margin closes a sixteenth of its gap in each window | One bad second took it from 2 ms to 8. It now rises by a sixteenth of itself |
| An upsert always reads first | Reasoned. One that inserts into a range that nobody reads would take a round trip more |

## The model

`BenchmarkHotRange` in the simulation has the real clock, replicas and router. The machine at hand lost half its time to its host, so this judged the designs. An eighth of the changes go to one device.

| 450 changes a second | Their p99: before; with the first three changes; with all | Reads' p99 | Frames a second |
| --- | --- | --- | --- |
| Calm | 25; 16; 15 | 2.7; 2.9; 2.9 | 1,790; 5,000; 5,000 |
| Each node stands still for 2 to 12 ms every second | 51; 17; 18 | 3.9; 3.8; 4.0 | |
| Each voter does for 20 to 40 ms every 8 s | 142; 19; 22 | 2.7; 3.1; 3.4 | |
| 100 changes a second, calm | 16; 16; 16 | 2.7; 2.7; 2.7 | 1,680 each |

The model did not show the long margin once the first changes were in. Real nodes did: with only those, one phase in four had a margin of 27 ms and a p99 of 468, and the others 24 to 33.

## Real nodes

The same six nodes ran `39bcf87d` and the new build in turn, three times, with one client. Phases took 7 s, and the hot spot jumped every 10. The new build also had others' work of that hour. No answer was wrong.

| Phase | p99 before | After | Mean at the store: before; after |
| --- | --- | --- | --- |
| `key/device/64/500` | 119, 262, 64 | **22, 24, 27** | 12.9; 7.8 |
| `key/session/16/500` | 60, 49, 113 | **30, 29, 32** | 11.0; 7.6 |
| `upsert/device/64/500` | 602, 223, 140 | **29, 32, 33** | 13.3; 8.8 |
| `transaction/device/64/500` | 1,388, 1,759, 1,195 | 134, 72, 68 | 19.1; 13.1 |
| Queries' p99 | 7.7, 7.3, 7.4 | 7.3, 7.3, 7.5 | |
| The same in the worst second | 10.0, 9.5, 10.4 | 8.7, 11.4, 14.3 | |
| The nodes' cores | 6.5, 5.5, 5.1 | 5.8, 5.4, 5.9 | |

Two of the worst seconds are higher. Both were the second one of the changes, when the range turns to its quick closing, and 5 to 9% of its reads waited until the margin had grown.

By itself, the upsert's read took its mean from 12.3 to 8.8. A `COMMIT` read the clock twice in series, for the rights and for the floor, and now does so once unless foreign keys, readings or definitions come between: 15.9, then 13.1. Each pair is from two different machines.

Such a range now starts with a margin of 3 ms. The build with that then ran in turn with itself less all these changes, and those of [the second round](second-round.md) and [late closing](late-closing.md).
Each run had 15 s of `veltra`'s own 200 changes a second, and then three phases of 5 s beside them. A query's p99 is the mean of the seconds'.

| | Without | With |
| --- | --- | --- |
| `veltra` alone: queries' p99; cores | 8.3, 8.6, 8.0; 5.2, 5.4, 5.0 | 8.3, 8.2, 8.5; 4.9, 5.0, 5.1 |
| `key/device/64/500`: changes' p99 | 129, 133, 112 | **23, 23, 25** |
| Beside it: queries' p99; in the worst second | 7.7, 7.4, 7.8; 8.4, 8.1, 9.1 | 7.4, 7.2, 7.1; 9.4, 8.3, 7.9 |
| Beside it: cores | 5.6, 5.3, 5.4 | 5.7, 5.4, 5.8 |
| `row/none/64/200`, nine in ten to one row: changes' p99 | 162, 131, 253 | 185, 127, 169 |
| `neighbours/none/64/500`, of five rows that overlap | 73, 61, 56 | 75, 57, 63 |

## What stands in the way

A change takes 7.8 ms: about 2.5 for its batch and the clock, 2 to 3 for the margin that covers its commit, and the rest for the round that shows its stamp and the way between the nodes. So one device can take 128 a second at most. The parts are reasoned from the margin and the commit times that the leader logged.

**Transactions of two statements that wait for each other miss the target.** Each statement and the `COMMIT` waits for a round of the clock, so the busiest device is three quarters full. With no such order their p99 was 31.

**So do statements that race for the same rows,** which gained nothing. I did not trace them. From the code: a row that has changed within the lead makes the first attempt fail, and in the next ones up to six nodes race, of which one wins each commit.
A node could hand its next commit the row that its last one wrote, or the leader could order the losers at once and not after 100 ms. Neither was tried.
