# Reading the clock cheaply

> **Partly replaced.** Relays now have [one level and timetables](timetables.md), and the pace of rounds [follows the load](tempo.md).

Every statement waits for one read of the clock, so its latency is added to all of them, and its
messages are the one load that every node puts on the same few machines.

## Rounds with no state

The first idea was a table of rounds in flight, each counting its answers. It needs a bound, and a
network slower than the bound would never finish a round. But an answer to round *n* was also given
after every earlier round was sent. So the reader keeps only each keeper's newest answer, and the
majority's lowest round number says what is served. Retries, hedges and pushes are then all just
"the next round".

## Ask a majority, hedge with the next round

Asking all five keepers costs a keeper 8 messages a round and another node 10. Asking only the
quickest majority, and everyone when a round is 2 ms late, measured 4.4 in the simulated six-node
cluster of `TestClockKeepsRealSpeedUnderLoad`. A silent keeper costs one hedge.

## Five keepers from five machines

With three keepers among six nodes, stopping the majority of one range can also stop the clock, and
so every other range. Five survive any two losses. Since a node asks itself for free, they cost two
remote questions a round instead of 1.5 on average. Reasoned, not measured.

## The pace

Fixed at 2 ms at first (16d64c8). On 14 two-core virtual machines a keeper then sent about 3,000
clock messages a second against 750 for the others, and had 35 to 40% of a core less idle time: a
packet cost about 100 µs there, mostly outside the process. A busy keeper slows everyone's reads.

The pace now stretches to 1.5 times the usual round trip, up to 8 ms (387b964). One run each of
`veltra` at scale 0.2, in ms. Main had other commits between the two, and the machines were noisy.

| Queries/s | Fixed: p50, p99 | Stretching: p50, p99 |
| --- | --- | --- |
| 2,000 | 7.4, 18.0 | 8.0, 17.0 |
| 8,000 | 14.4, 48.6 | 10.5, 34.3 |
| 20,000 | 39.7, 136 | 29.7, 132 |

A pace below 2 ms was not measured.

## A longer pace does not pay in a small cluster

On 14 two-core machines at full `veltra`, clock messages were 40% of a node's packets to its peers, and
70% of a keeper's. So a pace of three round trips was tried, switched on and off every 20 s in one run.
Rounds fell from 420 to 240 a second, and those packets by a fifth. But the machines' busy time fell by only
7%, and p50 rose from 5.7 to 7 ms. The tunnel batches by itself when it is busy.

A relay that asks the keepers is different, since it never rests. Ten of them kept one-core keepers half
busy at only 2,000 queries/s. Such a relay now waits four round trips, and the nodes below it one.

That was too slow for larger machines. At `--scale 10` on 100 four-core machines a read of the clock took 7 ms, of a p50 of
10 ms. With four cores, a relay now waits 1.5 round trips and the nodes below it half of one (e408ad6). The read took 4 ms and
p50 was 6.9 ms, while a relay sent up to 7,900 clock messages a second. Those are two runs on different machines and commits.
On saturated two-core machines, switching between the paces every 10 s showed nothing clear, so they keep the slow one.

## Sixteen askers a relay

| Choice of relay | Busiest relay | One node is lost |
| --- | --- | --- |
| By position among the live nodes | 16 | Nearly every node gets new relays |
| By hashing | About twice the mean. Its test was loosened to 36, which a review rightly called weaker | A few do |
| By hashing, skipping relays that have 16, in levels that are 7/8 full | 16 | At most 32 of 1,000 do |

The last needs every earlier node's choice. With rendezvous hashing that is 250,000 hashes at 2,000 nodes,
so each node instead draws ids by a jump hash until it hits a relay with room. Slots fixed by node id were
not built: they fail once the low ids have been removed.

The bound is on first choices. A node stays with its spare if that answers first.

## Pushes are common on a slow network

The guess was that keepers nearly always agree, since a push aligns their ticks. That holds while
the round trip is far below a tick. At 2 ms, 14 to 29% of rounds needed a push, and at around 10 ms
about half did. Before [coarse answers](#coarse-answers), these were considered and not built:

- Ask all five and return the median, which never needs a push. It waits for the slowest keeper, and
  adds two thirds more packets where packets are the limit.
- Tick more slowly. Every write would wait longer for its acknowledgement.
- Run the query during the push, and wait for it only before replying. This looks best, and changes
  the contract of `Snapshot`.

## Coarse answers

With a tick of 1 ms, two rounds in three needed a push on two-core machines whose round trips took 2 to 3 ms, and reading the clock was half of a query's median time. A keeper may answer anything between
what it has already shown and its counter, so a slow reader now asks for the counter rounded down. In the clock's model, with 11 readers and delays of up to 3 ms each way:

| Rounded to | Rounds | That needed a push | A read took |
| --- | --- | --- | --- |
| 1 tick | 1,197 | 85% | 9.4 ms |
| Just over the round trip, 4 | 1,040 | 44% | 7.9 ms |
| Just over twice that, 8 (chosen) | 970 | 23% | 7.3 ms |
| 16 | 912 | 12% | 7.2 ms |

On the machines, the second row took the share from 66% to 43%, as the model said. Each tick of rounding can lengthen a commit wait, so it stops at 8, and a reader whose rounds take under a tick asks for none. Pushing
a guess of the future with every question would also make the keepers agree, but each reader would then speed the clock up. That was not built.

## A keeper that restarts

It must not answer below its ceiling, and answering at the ceiling would jump the clock by up to
1.5 s and use up every range's lead. It waits, but only until a reader shows it a value at its
ceiling, so after a long outage it does not wait at all. A clean stop saves the exact counter.

A keeper on an old disk asks the others. A majority that forgot nothing is enough. If there is none,
it waits for all of them, which is the most that can be known, and keeps a cluster whose folders
were all copied from waiting for ever.

## Wall time: a bug that torture found

Each keeper's wall time is tracked as the offset nearest the last one that fits between a question
and its answer, so a slow answer disturbs nothing. Until it had answers, a node used its own clock.
`shoal torture` restarted a node with a wrong clock inside a partition, and got a `now()` that was
17 hours off. Reading the code then showed a second way: with two of three keepers heard, the node
broke the tie in favour of its own clock. Now there is no cluster time until a majority has been
heard, keepers pass on the time that they believe, and a tie that nobody can break is refused (a77af47).

Torture then found `now()` 111 ms behind, on a node that had restarted and heard from only one other keeper, over a slow link. An unknown
clock was placed at the earliest time that fitted, which is a whole delay early when the answer is the slow leg. I first suspected that a query had
been given a reading older than itself, since a fresh reading cannot lag. But `SELECT now()` took no reading at all. It now does, and a keeper that
has only answered slowly counts as agreeing with the best known one unless its answers rule that out (8c5a680).

## The rules in detail, as of 0.6.0

### Keepers

| Event | Effect |
| --- | --- |
| A keeper is slow, paused or cut off | One read is about 2 ms late, and later ones use the others |
| Its timer runs fast | The clock runs as fast |
| Its disk stalls for over 1 s | It stays at its ceiling, and readers use the others. If most stall, the clock stands still: reads go on, and writes wait |
| Its process restarts | It is absent until the clock has passed its ceiling, 1.5 s at most |
| It begins a new [life](../docs/internals/membership.md#lives), as at a reboot | It also answers no reader and no seal until it and the keepers that it has not heard are no majority, or an operator [vouches for it](../docs/operate/recovery.md#when-a-rebooted-majority-waits). It takes over their highest value, and any seal |
| Its disk is an old copy | It is absent until a majority of other keepers, or all of them, have told it their values |
| Most keepers have lost their records | Once all have answered, the clock leaps 2^38 ticks, over eight years' worth, past the highest stamp that they or their nodes' replicas hold. Open snapshots end with `72000` |
| It is draining, or has been silent for about 4 s | It is replaced, if there is another machine |
| Its machine has been silent for `--dead-after`, and there is no other | Three keepers become two until it returns |

A starting node also pushes the clock to the highest stamp in its replicas. One that is no keeper may have been rolled back to before it was one. A read in its new life shows that there is no such later set.

To replace keepers, the meta range's leader records its intent, durably seals a majority of the old
set, and commits the new set with their highest value. Each of them must report its seal twice, so that none can have forgotten it before the others had it. Reads wait for those few syncs. It begins only if every newcomer and a majority of the new set answer, and any later
leader finishes it. Above 64 nodes, a change that only spreads them better waits two minutes.

### Reads

Pushes are rare, because keepers show their counters in steps of 16 ticks and pass on what the others hold. A node whose write waits for a stamp in between sends it along once it is due. Where rounds are slow, nodes send only every eighth stamp.

A round serves all the requests that arrived before it. While all of a node's clients are waiting, rounds pause only for a long line of statements.
Without a [timetable](../docs/internals/clock.md#relays), most rounds ask only the quickest majority. If one is late, the next asks every keeper. A node with twelve unanswered rounds slows to 20 a second, or to four below a relay.

The catalog's version travels with the counter under the same rule. So a statement sees every
change to tables, users and settings that was acknowledged before it, without asking the meta range.

**A snapshot's catalog is the catalog as of its stamp.** Each keeper also tells from which stamp it has had its version, and a read
returns only a stamp and a version that a majority have had together. So of any two reads, the one with the newer version never has
the lower stamp. A node keeps its last 64 versions, so that a snapshot can take exactly that of its read.
