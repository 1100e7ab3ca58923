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
