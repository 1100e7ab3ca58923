# 0.7.0 on separate machines

## The questions

1. What makes single seconds slow on the twelve four-core machines that the guide recommends, when a machine and then a zone is lost? 0.6.0's were never traced, and nodes on one machine lose no capacity and pay little for a packet.
2. What is the burst in the first seconds of a zone's return? 90 one-core machines are the fewest that have shown it.
3. After the changes, and beside 0.6.0 with the same client: how do the twelve do through each fault, three times?
4. On the most one-core machines that can be had: does a first load of 1,024 posts at once finish, and where does the time go, calm and through each fault? Cold links and hundreds of servers exist only at that size.
5. Do 108 four-core machines hold ten times the load through a zone's loss, now that the generator can judge that? One machine cannot generate it.
6. Do fewer bare acknowledgements, or rarer rounds of the clock, give one-core servers room? A packet costs a tenth as much on one machine. 90 machines can tell, with the variants taking turns.
7. What do a jump and a zone's loss wait for far above Veltra's load? 54 four-core machines at five times have the work of the 108 at ten, for half the price.
8. What do garbage collections and changes of the number of threads cost a four-core machine whose host is busy? Seconds with a collection had two to five times the slow queries there, which no quiet machine shows.
9. Before the one run on the most machines: do offers end the stall of the first load, and what does a zone's return still cost? Both showed only on hundreds of machines, and cold links only above 256, so 270 are the fewest.
10. Keepers now spread 5 s after a zone returns, while it still loads its copies, where they waited two minutes. Does that make the return worse, and can a second zone go once the first is ready, under load? The rule holds only above 64 nodes, and the return's burst needs 90 machines.

## How it was measured

All runs are `veltra` with `--pool --faults` and sudden jumps, in three zones, on builds with [the tracing patch](attempts/trace-statements.patch). Times are in ms. **No answer was wrong in any run.**
Stolen time is for the median machine and the worst. The hosts differ so much that runs compare only within one set of machines. [Where the time goes](where-the-time-goes.md#the-third-table) has the waits, roles and phases.

## The targets

| | 0.6.0 | Target | 0.7.0 | What stands in the way |
| --- | --- | --- | --- | --- |
| The most one-core machines: a typical second; the worst; failed queries | 104; 2,195; 170 | 50; 100; none | **Missed:** 62 calm and 84 over all; 1,540; 26 | The clock is 9 of a typical query's 12 ms, and machines send for twice as long as they compute. In the worst second the keepers changed, and 41 to 69 machines were full with new connections |
| Their first load, 1,024 posts at once | Stands still | As quick as with 48 | 28.6 s. 0.6.0 stood still on the same machines | 48 at once were not timed on them |
| Ten times the load through a zone's loss | 2.3% fail | None fails, and no second is over 100 | None failed in one run. **Missed:** 51 of 120 seconds were over 100 | Each jump takes 480 to 680 while servers load their copies, and the pools' connections run out meanwhile. Most of the gain in failures may be the generator's |
| The twelve: the worst second in a fault | 161 to 1,163; now 197, 291, 62 | 100 | **Missed** in two runs of three: 178, 126, 60 | The 178 was the hot range's election, with 133 of waiting for a closed stamp. The 126 was a stalled generator |
| Overload at two and four times the peak | 56%; 16% | 80%; normal 1 s later | **Partly:** see [the excess](excess.md) | Twice the peak keeps about 75%, and four times takes 2 to 4 s to recover from |
| A backlog | 1.5 to 1.9 times slower than 0.5.0 | Twice its rate | **Missed:** 1.3 to 1.4 times | Two syncs in series ([backlogs](backlogs.md)) |
| Changes' p99 | 110 to 836 | 50 | 23 to 33 for single statements. **Missed** for transactions and racing rows | [Changes in line](changes-in-line.md) |

The figures of 0.6.0 in the first and third rows are from other machines, with its own generator.

What each change gained by itself is in [offers](offers.md), [a zone's return](a-zones-return.md), [falling back](falling-back.md), [late closing](late-closing.md), [the excess](excess.md), [backlogs](backlogs.md), [changes in line](changes-in-line.md), [timetables](timetables.md), [held machines](held-machines.md), [packets and threads](packets-and-threads.md), [tight cores](tight-cores.md) and [the second round](second-round.md). [The generator's pool](the-generators-pool.md) is no gain of the store, and [its bug](bugs/the-benchmark-reported-a-sound-store-as-failing.md) still showed then with few connections.

## The twelve, in turn

Both releases had the client of `91ebdb7b`, with 1,600 connections, for 110 s. A machine was cut off at second 26 and its zone at 51, which returned at 86. No query failed, and every audit was clean.

| Run | Release | Stolen, %; the worst generator | p50 | p99: a typical second; the worst 10 s | The worst second: calm; machine; zone; return | Seconds over 100 | Write p99 | Cores | Moves |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.6.0 | 5, 8; 10 | 6.9 | 23; 85 | 55; 36; 55; 197 | 1 | 82 | 7.8 | 41 |
| 2 | 0.7.0 | 8, 34; 15 | 8.0 | 39; 128 | 60; 49; 178; 105 | 2 | 166 | 8.8 | 147 |
| 3 | 0.6.0 | 8, 18; 24 | 8.4 | 32; 224 | 91; 40; 291; 47 | 1 | 124 | 8.0 | 51 |
| 4 | 0.7.0 | 8, 24; 33 | 8.8 | 38; 204 | 299; 126; 55; 56 | 7 | 121 | 8.6 | 126 |
| 5 | 0.6.0 | 4, 13; 20 | 7.3 | 26; 225 | 305; 62; 59; 37 | 8 | 114 | 7.8 | 53 |
| 6 | 0.7.0 | 3, 26; 6 | 6.4 | 24; 36 | 42; 39; 60; 51 | 0 | 103 | 8.4 | 156 |

The ranges overlap, so these runs show no gain on the twelve. In the slow seconds of run 4 the nodes' own p99 was under 70. 0.7.0 takes about 0.7 cores more, and makes three times the moves: it repairs where 0.6.0 only dropped voters.

## Every other run

| Question | Machines × cores | Build | Load | Result |
| --- | --- | --- | --- | --- |
| 1 | 12 × 4 | `39bcf87d` | Full, with faults | Stolen 16 and 64%. Calm seconds about 70, the worst 276, none failed. 89% of the slowest 1% were on the most stolen machine |
| 1 | 12 × 4 | | | It never began: my script used the keys of an earlier cluster |
| 8 | 12 × 4 | Variants in turns | Full | In [packets and threads](packets-and-threads.md) |
| 2 | 90 × 1 | `39bcf87d` | 0.3 of the fleet, 12,000 queries a second | Past its capacity, and a generator lacked connections. It collapsed with no fault once teams were passed over, and 17,053 failed |
| 6 | 90 × 1 | Variants in turns | The same, with 10,000 | Typical 66, none failed. Neither variant was kept. Every 30 s all machines do 30 ms of other work at once, which clients' repeats amplify |
| 7 | 54 × 4 | `6a010beb` | Five times, with a zone's loss | Typical 45 to 65, the cut 67, none failed, 46 cores. Jumps took 109 to 412, and waited 100 to 210 for copies |
| 9 | 270 × 1 | `84252efd` | Half the fleet, 15,000 | 1,024 posts at once loaded in 9 s. Then **one cell's voters were buried for good** by servers that fell back on them. Ended at second 52, with no audit |
| 9 | 270 × 1 | With [turns for each voter](falling-back.md) | The same, with faults | Nothing stolen. Loaded in 16.5 s. Typical 37, the cut 291, recording the deaths 274, the return 913, and a 1 s stop of all voters 1,475. None failed |
| 4 | 492 × 1 | `eca81fd8` | Full, with faults, 165 s | Stolen 3 and 52%. See the targets. 60 seconds were over 100, the worst 10 s was 967, and a write's p99 651. The 99th percentile of the wait for a connection was 0.4, and 18 in the worst second. The audit was clean |
| 4 | The same 492 | 0.6.0 | The same client | Its first load stood still, and gave up after about 90 s |
| 5 | 108 × 4 | `1d4b28c9` | Ten times, with a zone's loss | Stolen 4 and 15%. Typical 52 and jumps up to 518 before the cut. Then [the clock had no majority](bugs/a-new-cluster-kept-its-clock-in-one-zone.md), and **9.8 of 24 million queries failed** |
| 5 | 108 × 4 | With that fix | The same | Stolen 5 and 54%, and up to 31% of a generator. None of 24 million failed. Typical 82, 123 without the zone, and 87 after its return. The cut took 242, the return 406, and jumps 481 to 680. The first eight seconds took up to 1,417, nearly all of it waiting for a connection |
| 10 | 90 × 1 | `95d367af` | 0.3 of the fleet, 8,000, no jump | Typical 25 to 30. The cut took 65, the return 120, and the seconds around the change of keepers under 30. **The zone was [ready at once](bugs/a-zone-that-heard-itself-was-ready-at-once.md).** A second zone was cut off 28 s after the return, while some ranges still had two voters there, and 6,486 queries failed |
| 10 | 90 × 1, other machines | With that fix, `a20c7a08` | The same | Typical 45. The cut took 144, the return 195, and the seconds around the change of keepers under 60. The voters took 45 to 50 s to move back, and the zone was ready after 53. A second zone was cut off just then, which took 244, and its return 309. 3 of a million queries failed; I did not look at when |

More than 500 machines were refused. There was no run of 0.6.0 on the 108 with the new client.
