# Short ways for small queries

## The problem

Queries of one device are 60% of `veltra`, and the aim was twice the queries on the same cores. Figures are µs of CPU a query, by `perf`, with builds side by side in one cluster
on three shared cores, at 0.03 of the fleet. The host's speed varied threefold within an hour, so compare only the figures of one line of a table.

| Of 114 | Socket | Formatting | Session | Query's tree | Routing | Fragment | Storage |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 11 | 7 | 21 | 14 | 11 | 26 | 25 |

The socket, formatting and storage are 37% that no new path removes. So halving the whole meant removing four fifths of all the rest. No function had over 4%.

## A second executor, or fewer operators

| Option | Verdict |
| --- | --- |
| An executor of its own for one device, from the shape to the reply | Reasoned. Such queries spent 10 µs each in operators, and over half of that in joins, subqueries and accumulators that it would need too |
| **Keep the operators, and leave out those that only copy** | Built. It takes any plan, on any replica, and has no second copy of any function |

## What each change gained

| Change | Before | After | Load |
| --- | --- | --- | --- |
| A read of the node's own copies is neither planned nor encoded | 63.3 | 57.0 | 3,300 a second on each node |
| Aggregates of single rows become projections, sorts of ordered rows go, parameters get no vectors, and rows are written from their columns | 57.0 | 56.3 | The same run |
| A batch runs in order of likeness | 38.8; 45.6 | 36.3; 45.4 | 16,000; 5,300 |
| That, with equal reads shared, pooled buffers, and short ways for spans, time literals, the top N and totals | 42.2; 54.8 | 38.5; 49.8 and 51.0 | 16,000; 4,000 |
| All, `veltra` | 41.6; 128.6 | 31.5; 93.4 and 92.4 | 16,000; 3,000 |
| All, `control-room` | 107.4 | 81.8 and 89.1 | 3,000 |
| All, `ragged` | 102.5 | 75.0 and 80.3 | 3,000 |

Sharing was not measured apart. It spared about 2% of the reads while the hot spot was still rising. Only queries with the very same window share, so pasted times never do.
It first also served a transaction's held snapshot, which then answered after it had been lost. Only a snapshot that has just been taken shares now.

Ordering a batch had gained nothing [before](statements-in-line.md). It gains nothing below about twenty statements a batch, and rounds have since become longer.

## The whole load

Full `veltra` on six nodes of four cores, with the generator on eight more, in steps of 7 s. The host kept cores waiting in four of the six runs, whose figures are of little use.

| Seconds that cores waited | Build | Cores at 20,000 | p99 at 70,000, ms | p99 and cores at 100,000 | Answers at 130,000 |
| --- | --- | --- | --- | --- | --- |
| 2 | Before | 8.1 | 42 | 142 ms, 20.0 | 116,000 |
| 39 | After | 7.2 | 119 | 76 ms, 16.7 | 119,000 |
| 95 | After | 9.4 | 124 | 1,851 ms, 19.2 | |
| 328 | Before | 11.9 | 289 | 2,277 ms, 18.1 | |
| 345 | After | 11.7 | 840 | | |
| 369 | Before | 11.7 | 1,057 | | |

**Twice the queries is missed: a query costs about a quarter less.** The generator averaged six of its eight cores over all the steps, so it probably limits the last.

One profile there showed three quarters of the routed time in the general path. A node whose backlog passes 20 ms looked for a quicker replica, and so left the short way just when it
needed it. Now it does so only if some replica is known to be much quicker. That was not measured at this size.

## What gained nothing

| Tried | Without | With |
| --- | --- | --- |
| Writing a batch's replies together, after its last statement | 63.7 | 63.1 |
| No prefetching of trees | 63.7; 54.4 | 65.5; 56.5 |
| No prefetching of a tree that has just run, and four reads of the clock fewer | 31.3; 32.4 | 31.6; 31.7 |
| [Each runner keeps to one kind of statement](attempts/runners-keep-to-one-kind.patch), on two cores, in turn | 30.1; 31.7 | 30.7; 36.2 |

I expected the second row of the gains to be the largest. The operators that it removes were cheap, once the tree had been prefetched.

## What is left

A busy node's query takes 31 µs: 5 in the socket, 2.5 formatting, 6.5 in the session, 2.5 in its tree, 3 routing, 5 in the fragment and 7 in storage. No piece of the session has over 0.8.
A query that another node serves costs about 40 µs more, by an estimate from one profile. A query leaves about 0.7 KB of garbage, of which half is its pasted text, so queries' own path is a twentieth of the main job's.

## Not explained

Five runs in a row, of two restarted nodes on one core that were offered up to 1.7 times what they could answer, had thousands of counts that were one too low. All the examples were prepared queries with `now()`.
The program from before these changes had them too, and eight later runs had none. A step of the wall clock [gives the same counts](independent-check-0.6.0.md#counts-that-were-one-too-low), and pauses do not.
A later attempt on 0.6.0 (K825) judged `now()` itself. Two nodes on one core were restarted six times, under 400 sessions of prepared queries. In 53,905 queries it lay between the sending and the reply, to the microsecond. So it was not reproduced.
