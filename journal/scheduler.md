# One scheduler, by measured cost

## The problem

Two copies of a self-join on one line blocked small queries for 9 s, and one user's twenty reports took another's panel from 56 to 1,691 ms.
The two lanes of [routing-overload.md](routing-overload.md) had three gaps. A scan yielded only between batches of 128 devices. The receiving node
never yielded. And a read was heavy by its window, so an hour's self-join was light and a day's average was heavy.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
| --- | --- |
| More yields in the two lanes | No fairness, and nothing for statements or repair |
| Predict cost from the plan | The careless queries are just those whose cost no plan shows |
| Strictly least work first | A steady stream of panels would starve a report, and repair |
| Threads of low priority for dear work | Go still counts such a thread as one of its cores, and the collector waits for it when it stops the world |
| Make `ctx.Err()` yield, which every loop calls already | Contexts cross goroutines, and a yield must not |
| Fair queueing over flows of (user, tier), where the tier follows measured work | Chosen |

It keeps the lanes' two lessons: waiting happens in the scheduler and not in Go's run queue, and a yield waits for the network poller.
Dear work leaves one core free, so on two cores a small query usually finds one idle. That halves what a lone report can use there, as the heavy lane did.

A statement's first turn is free and takes no lock. A scan takes the scheduler's lock twice, as it took the lane's: 180 ns in `BenchmarkSmallTask`, and 34 ns for
a yield. In a profile of `veltra`, the scheduler, the budget and the list of sessions together were about 1.5% of a node's time.

## What went wrong

The first version fixed the joins at once, and left four loads at a p99 of 60 to 1,560 ms. All figures are single runs of `internal/bench/careless` on a
busy machine. Execution traces found each cause, where profiles showed nothing.

| Load | p99, ms | Cause | After |
| --- | --- | --- | --- |
| Four large sorts | 85 | I blamed the collector's marking. It was `append`: copying 48 MB into fresh pages took 240 ms and cannot be interrupted, and the collector spun on the other core waiting for it. Long slices now grow in pieces | 3 |
| 80 portals of 32 MiB | 58 | The same, in reading a message and making a string of it | 5 |
| 1,000 stalled readers | 1,563 | I paused a statement before every write, in case it blocked. So encoding and the system call, which are most of its work, ran outside any turn. It now pauses only when the socket is full. The benchmark's own logins had also held up its timing | 17 once, but 800 to 1,700 in later runs. A thousand new scans hold both cores in the short tiers, and fresh pages stretch their turns to 15 ms |
| 20 `IN` lists of 300,000 | 750 | Planning cannot yield, so it held the one core for dear work. A small query that the machine stalled for 16 ms counted as dear, and waited for it. Such steps now wait only for each other, and a turn costs at most one tier | Still 500 to 900: the plan takes one core, and collecting its tree much of the other |

The sorts also took 30 s, in cache misses: each comparison went through a row number. With keys beside the rows they take 4.

Cost is wall time while a task has its turn. Go has no CPU clock for a goroutine, and a thread's would be wrong after each move to another.

[stalls.md](stalls.md) has what was behind the rest.

## Blocking while holding a turn

A task that waits for the network must pause first, and one that forgets would stop all dear work. So a turn ends by itself after 100 ms. That turns a deadlock
into a delay, and lets code far from the scheduler yield without knowing who will block later.

## Background work

Repair is paced in storage, at both ends. A follower's copy uses the same export, but must not wait: it is what relieves a saturated node. So the sender is told
which it is. Pebble has no hook in a compaction, so its writes yield. A checkpoint stops yielding once archived blocks queue behind it, because the applier would be next.

Taking only what is left was not enough. With `scripts/bench-zone` at full scale, repair still took p99 to 1.8 s for 12 s. In profiles of a smaller run, exporting and importing were 5% of the
nodes' time, and the burst's cost lay outside any task: collapsing the new memory into huge pages took 10%, and collections 4%. Each of eight transfers also claimed the floor for itself, for the time that it had
waited for the others. Now they share one floor, rest beside queries, and huge pages take 2%. What that does to p99 has not been measured on a quiet machine. Two runs on a busy one, with one core a node, still had about 15 s of p99 up to 0.9 and 1.5 s during repair.

When a lost majority returned, latency fell by half a second each second, for 10 s. The nodes were not slow. Each refusal had taken 1.5 s, so the client's 500 connections had queued 5 s of queries,
which took that long to work off. A node that has seen the clock without a majority for a second now refuses in 10 ms. One read at a time still waits in full, or a clock with a longer round trip would never be heard again. In one run at scale 0.3, p99 was then 100 ms in the fifth second, and 37 in the sixth.

## Timeouts

There is no default `statement_timeout`. Any figure would break some backup or report, and a long statement now costs the others little and ends with its client. Idle
transactions do get one, as they hold memory and give nothing. A timer for each statement was avoided: one goroutine looks at the open sessions ten times a second, and asks the
kernel whether a client has hung up only for a statement that has run that long.

## The rules in detail, as of 0.6.0

### The CPU cap

While other processes fill the machine, a node that answers many cheap queries and reads its messages over 2 ms late limits the cores of queries that cost over 4 ms.
Those keep at least an eighth of the cores, and as much as the cheap ones take.
