# Standing copies, zones and a placement that rests

> **Partly replaced.** The hubs' copies are gone. [Servers](servers.md) now keep standing copies of their shares, and [are fed otherwise](feeding-servers.md). Who is asked while they load, and after a cut, [has changed since 0.6.0](a-zones-return.md).

## The problem

This entry ends before any run on real machines. [Small machines](small-machines.md) and [crowded ones](crowded-machines.md) go on from there.

At the full `veltra` load, 200 nodes on 32 cores had a p99 of 147 ms in the worst 10 s, on 22 cores, and made 16 to 77 moves in 45 s. On one-core machines a [jump](jumps.md) cost 78 to 426 ms,
and a [zone's loss](zone-loss.md) 369. Times below are in ms. Unless it says otherwise, each figure is one run, and no run had a wrong answer.

## Where the cores and the slow seconds went

100 nodes on 16 cores, with disks in memory, `--scale 0.4` and a jump every 12 s, at `9e892a45`. Cores are the kernel's count, and the stacks are from `perf`.

| Role | Nodes | Cores | Switches a second | Messages sent a second | Largest parts |
| --- | --- | --- | --- | --- | --- |
| Quiet | 66 | 2.1 | 19,000 | 7,100 | System calls 28%, the scheduler 15%, and SQL on cold caches |
| Hubs and relays | 16 | 4.2 | 50,000 | 24,000, of them 11,000 the clock's | Scans only 20%. Sending 15%, receiving 20%, the scheduler 15% |
| Holders and keepers | 18 | 3.9 | 52,000 | 24,000, of them 15,000 Raft's | Applying 9%, scans 9%, and Raft's goroutine 20% |

A typical second had a p99 of 14. The five over 30 were the two jumps (84 and 91) and one other burst, in a run with 17 moves and 8 merges. Most slow statements waited for "network", which is
their hub or its replica, and then for a queue.

**The roofline.** A message costs about 25 µs to send and 30 to receive and wake for. Applying a reading takes 0.5 µs, so a copy of the whole fleet costs a quarter of a core. A request through a quiet node needs two more
messages than on six nodes, and two wake-ups that nothing shares: about 170 µs, or 3.8 cores for `veltra`. With six nodes at 8 cores, the floor for 200 is thus about 12, if caches stayed warm. They do not:
a quiet node takes 350 µs a request.

## Placement

| Option | Verdict |
| --- | --- |
| One planner on the meta range's leader | Reasoned. It would replace the claims, but also repair, whose many fault cases work. The churn had causes that no planner's place would cure |
| Only a budget | Reasoned. It spreads needless moves over more minutes |
| **Remove the causes, and budget the moves that can undo each other** | Built |

| Cause | Change |
| --- | --- |
| The founders are keepers, so outside the pool, but were packed only 30 s after the first load | They hand the first range on while it is empty |
| A repaired voter drew the range's other two into its cell | It does not, if its cell has a vacancy or many nodes are silent |
| A bulk load's cuts were merged 30 s later, after three moves each | Whole lines are not merged below 100 replicas a node |
| Moves for load and for size answered each other | The budget |

Cells also shrank from nine machines to one a zone. In the simulator, with all these together:

| | Before | After |
| --- | --- | --- |
| Moves after the first 30 s, with 1, 3 and 5 zones | 31, 53, 32 | 0, 0, 0 |
| A holder's peers, likewise | 4.4, 4.3, 5.0 | 2.1, 2.7, 4.0 |
| Moves while one of three zones, with 87 replicas, is gone | 440 | 88 |
| Moves in ten minutes of a load that wanders; the budget alone | 1,204 | 455 |

Two first tries were wrong. A budget that also covered a hot range's pieces left hot writes 2.2 times uneven. And a range on its way to a cell stopped whenever that was busy, and was then split:
37 pieces each moved their last voter half a minute later. It now goes on unless the cell is strained.

I expected smaller cells to cut Raft's messages by three quarters. For each holder they did not fall at all, 990 a second and then 950. Ranges that closed on demand are the suspect.

## Standing copies

| Question | Option | Verdict |
| --- | --- | --- |
| Who keeps them? | Nodes that do nothing else | Reasoned: one more hop for every read |
| | **The hubs** | On large machines every read is then local |
| Who finds the share? | The quiet node | Reasoned: it would need the directory, and a dozen warm links |
| | **Its hub** | One more hop until the hub has its own copy |
| What is a share? | A hash of the range | Reasoned: every holder would feed every share, so nothing is batched |
| | **Whole cells** | |
| Who has which? | By position among the hubs | Reasoned: one hub's loss would make all later ones reload |
| | **Each keeps what it has announced** | |
| Keep copies on demand too? | No | Reasoned: ten times `veltra` would need about 20 copies of 26 GB |
| | **Yes, from the standing copy** | The invitations, their tree and its dedicated feeders went |
| How many? | Just enough for all reads, counting spare threads | Built. It gave 200 nodes none, since scans keep to a node's own cores, and jumps of 35 to 229 |
| | **All hubs, or none while reads are few** | |

The p99 in the seconds of two jumps, on 16 cores at `--scale 0.4`:

| | Nodes | Hubs | Jumps | Cores |
| --- | --- | --- | --- | --- |
| Invitations | 100 | 13 | 84, 91 | 11.0 |
| Two standing copies; the other hubs then all copy at once | 100 | 10 | 16, 57 | 8.8 |
| The same with fewer hubs | 100 | 4 | 26, 26 | 8.9 |
| None, and no invitations | 500 | 5 | 13, 18 | 9.6 |
| Every hub has everything | 300 | 5 | 13, 15 | 9.4 |

Other work landed between the rows, so their cores do not compare well. The fourth shows that at this load few hubs are enough by themselves.

## The number of hubs

It was 1.5 times the root of the nodes. At 500 nodes and 5,000 queries a second, 17 hubs took 4.7 cores, or 790 µs a request. Five took 2.5 cores at 8,000, or 275 µs. Each hub has rounds of the clock, cold caches and copies of its own.
So the least number now falls with a machine's cores, and the rest goes by what hubs measure.

Three jobs on every node looked at all nodes each second: gossip's round, the choice of hubs and the list of members for segments. With the collections that they caused, they were about a third of
1,000 idle nodes' 2.3 cores. They now work from lists of changes. Letting the nodes of a machine hand each other their clients' sockets would save most of the rest, but a node would no longer be a unit of failure. It was not built.

## The full load, on 32 cores

Two minutes were preloaded on a real disk, and the hot spot jumped every 12 s. "Stolen" is how many cores the virtual machine's host withheld, on average.

| Nodes | Code | Stolen | p50 | p99: a typical second; two jumps; the worst 10 s | Cores | Moves |
| --- | --- | --- | --- | --- | --- | --- |
| 6 | Few hubs, and neither invitations nor standing copies | 0 | 2.9 | 8; 12; 8.3 | 8.0 | 0 |
| 200 | The same | 0.3 | 9.3 | 20; 199, 229; 184 | 20.3 | 0 in 30 s |
| 200 | The same | 0 | 7.7 | 18; 35, 96; 48 | 19.8 | 0 in 30 s |
| 1,000 | The same, with three hubs | 0 | | Most queries timed out | 25.3 | 2 |
| 200 | Invitations | 3.8 | 2,834 | 6% failed | 20.2 | 3 in 38 s |
| 200 | Standing copies | 11.5 | 4,817 | 46% failed | 18.5 | 6 in 38 s |
| 1,000 | Standing copies | 2.9 | | Most queries timed out | 24.0 | 9 |
| 200, writes alone | Standing copies, so none | 0.4 | | A write's p99 was 13 | 7.9 | |

At 200 nodes the quiet ones took 7.1 cores, five hubs and their relays 5.6, and 15 holders 6.3. The runs with stolen cores say only that neither design has that much to spare.

1,000 nodes never got out of the backlog of their first seconds, when all caches are cold. Hubs then passed 11,000 to 15,000 requests a second, and the quiet nodes took 12 to 16 cores: a slow request wakes its node several times, and
Go's monitor thread with it. They now sleep as long as their hub usually takes, and switches fell from 290,000 a second to 200,000, though not for each request. On 16 cores, 500 nodes held 8,000 queries a second
with a p99 of 16 in the worst 10 s, on 9.6 cores. With 23 hubs, 1,000 nodes there had collapsed at 3,000. The next things to try are a load that rises in steps, and refusing at the quiet node before it plans.

## Why standing copies are off by default

I made them the default on the strength of the smaller runs. The first full-load runs on a host with no stolen cores showed that to be wrong:

| Nodes | Code | p50 | p99: a typical second; the jumps; the worst 10 s | A write's p99 | Cores | GiB | Moves |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 24 | Invitations, `9e892a45` | 6.3 | 16; 193, 117; 134 | 79 | 16.5 | 11 | 33 |
| 24 | Standing copies, `f44c27cb` | 39 | About 3,000 throughout | 147 | 23.8 | 27 | |
| 24 | The same, once a busy node counted only its routing | 6.4 | 14 once loaded; 56, 14; 168 while loading | 96 | 19.2 | 19 | 0 |
| 24 | **Neither** | 4.7 | 11; 102, 34; 63 | 45 | 13.5 | 11 | 0 |
| 200 | Standing copies | 20 | 100; 373, 262, 668; 342 | 176 | 23.5 | 36 | 3 |
| 200 | **Neither** | 4.6 | 10; 24, 14; 13.6 | 38 | 17.8 | 24 | 0 |

They cost 5.7 cores at both sizes, where applying the readings should take under 2.5. The rest was not profiled. Loading, page faults and each hub's cold caches of every line are the suspects. That cost also
counts as the hubs' load, so 200 nodes had ten hubs in place of five, and twice the copies. That loop is still there when they are on.

At 24 nodes they did halve the jumps, once loaded. Whether they pay on one-core machines, where three voters cannot carry a hot spot for even a moment, is the first question below. The invitations were deleted before this comparison,
so the default is untested there, and may be worse than release 0.3.0.

## A zone's loss

`scripts/bench-machines --scale 0.1 --query-rate 6000` with standing copies, on 16 cores: 60 nodes in 30 network namespaces, of which about two share a core. The worst second's p99:

| | The zone is cut off | It returns |
| --- | --- | --- |
| Hubs, relays and copies in each zone | 106 | 672 |
| A hub does not wait for a copy that is a second behind | 47 | 594 |
| Loading takes a fifth of a node's cores | 100 | 62 |

I took the return's slow second for stale copies. `shoal.slow_statements` showed queues instead: all the returning hubs reloaded everything at once. The last 100 came as hubs changed feeders, so a hot copy now keeps its own; that was not measured again. In each run all nodes were killed and restarted, and the audit found every acknowledged write.

## Two questions for real machines

`scripts/machine` is one machine's part in these runs. [They were made later](many-machines.md).

1. **Do jumps and a zone's loss stay under 100 ms in every second when packets have a real cost?** About 90 one-core machines in three zones, two nodes each, at `--scale 0.3 --query-rate 20000 --faults`.
   Run it with `--standing-copies`, without, and at `9e892a45`. That decides whether they become the default for small machines, or go.
2. **Does the design hold at 1,000 machines, and at ten times the load?** One run of `veltra` on nearly 1,000 one-core machines with several nodes each, and one at `--scale 10` on the fewest four-core machines that hold it.
   Each has a zone's loss, and a power cut of all machines with the audit after it.

These guesses are untested, and are where to look first:

- With six shares, a sixth of the hubs carry a hot spot for its first seconds. They should be 60 to 90% busy.
- 1,000 machines have more relays than may ask the keepers, so the clock has two levels.
- A zone's numbers take about 5 s to reach all its nodes, and its copies half a minute to load. A load that starts from nothing meets neither.
- The voters serve few reads, so their caches are cold when a hedge or a fallback reaches them.

## Tests that changed

`TestACrowdedVoterHasTheWholeTreeFollow` went with invitations, and the simulation's `standing_test.go` succeeds it. That was checked independently.
The test of the hubs' tree was replaced, and those of their zones, their number and small cells were rewritten for the new rules. Nobody else has checked these.

## The rules in detail, as of 0.6.0

### Standing copies

A server follows each range of its share as a [read replica](../docs/internals/replication.md#read-replicas), read or not. Packets would fill a small voter's core, so above six servers it feeds only the square root of their number, and those feed the rest. Each cell has other such roots.

A copy with under 20 reads a second *dozes*: it gets its entries in bulk, six times a second, and no marks. A query wakes it as it arrives, so its mark comes while the clock is read. If its range closes on demand, it asks meanwhile for a stamp a little above the one that it expects.

| Question | Answer |
| --- | --- |
| When are they made? | Once the number of sensors has been steady for a few seconds. A server loads a range at a time, on a fifth of its cores |
| What if a range moves to another cell? | Its servers only change feeders. Later it changes shares, among a few every two minutes, and is asked for there once its new servers have had that long to load it |
| Who is asked meanwhile? | A server says in gossip when it has its share. Until half of a zone's do, its nodes ask another zone's, or else their servers read the voters. One that lacks a range reads another's copy, and loads its own at once |
| What if all copies are late or busy? | A node sends each voter one read a second, or one in three if that is late too, and more only as those are served. Reads that an overloaded server has refused get no more |
| What if its feeder is late? | After 25 ms for each level, the copy moves to another, and returns later. A voter feeds about eight at most |
| What if the zone is cut off? | Its servers drop their copies, and load them again from 10 s after its return |
| What if memory is short? | A server loads no more once its data takes 37% of its budget, and drops copies at 40%. If most are short, the table gets more shares |
| Which reads leave the copy alone? | Heavy ones of several ranges, and occasional ones of much history, which only the leader should cache |

If a range without such copies answers slowly, each server sends it only about 25 reads a second, and the others wait up to a second for the server's own copy.
