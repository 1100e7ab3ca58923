# What it costs to feed servers

## The problem

On [492 one-core machines](where-the-time-goes.md), each voter sent every entry and mark to 17 to 24 servers: 1,170 messages a second, which kept it 68% busy where 70% is full. A full voter closed no stamps.
Its servers then dropped their copies, read the voters and loaded from them again, and never recovered. The model that had recommended "no tree" priced a message at a third of what it cost there.

## Options

[A simulation](attempts/feeding-servers-simulation.patch) of 50 nodes with the real code, round trips of 2.3 ms and pauses as in [the clock's model](timetables.md#the-method), gave the figures. It has one cell of nine ranges, twelve servers, and no cost for packets. Times are in ms, over four seeds.

| Option | Result |
| --- | --- |
| Before | A server got 78 to 91 frames a second from a cell, whether or not it had readers. Each read of a range that closes on demand sent its mark to all servers |
| **Copies that are seldom read doze**, and a query wakes them while its stamp is read | 35 to 38 frames at six reads a second, and under ten with none. The median did not change. With two voters that lose a fifth of their time, the p99 of cold reads went from 34 to 50, to 34 to 85 |
| **A fixed tree: a voter feeds five, and those the rest** | The hot range's median rose by 1, and that of cold ranges that close on demand from 13 to 15. Dozing alone would have left the hot cell's voters full |
| **A server asks for the stamp that it expects**, where the range closes on demand | That median fell from 15 to 11, and the reads that waited by three quarters |
| A tree only for hot ranges | Reasoned. A jump would begin with 24 searches, and a voter would still get 24 servers' reports, and send 24 snapshots |
| One frame in each beat | Reasoned. It saves a third, and commits that miss it lengthen the lead |

## What fed the collapse

| Seen in the logs | Cause | Change |
| --- | --- | --- |
| "No voter has the range", from the hot line's first split | A late copy asked the other voters, which had yet to apply the split, and gave up though it had a feeder | Only a copy with no feeder gives up |
| 5,607 times "the feeder declined" | One voter that lacked the entries was enough | The others are asked first |
| "No feeder has newer entries" | A range that was stuck for 15 s lost all its copies | A standing copy that has a feeder stays |
| Voters took every late server as a child | Their limit was 40 | It is eight |
| A cell with no majority | It also held the meta range | Above 128 nodes, data keeps off those machines |

## Wrong guesses

- That cold ranges close ahead. A leader of three cold lines has too few reads, so many close on demand.
- That a woken copy should be sent its queued entries at once. If the mark that it waits for is yet to come, that is a needless packet.

## On 246 machines afterwards

`ca38583f` ran half the fleet under 18,000 queries a second, with stolen time of 8, 15 and 56%. A voter sent 444 messages a second in place of 1,170, and a typical query took 17 for the clock in place of 24. **It still failed 4,977 queries in 30 s with no fault,** since the servers were now 67% busy.

| Seen | Cause | Change, not measured there by itself |
| --- | --- | --- |
| 55 copies were loaded a second, in up to 1.7 s each | Ranges moved off busy machines, and then followed their cells to other shares | They follow six times more slowly. With the tree, a voter feeds a second share cheaply |
| 15% of the hot reads went to the voters | Eleven servers were too busy to have loaded the range. They were then refused it, as nodes that had no standing copy | A range that is being read is loaded at any load, and read from other servers meanwhile |
| A server sent 182 frames and reports a second | A read woke a copy for 16 ms, at two levels | For one mark, and a dozing copy reports once a second. In the simulation that saves a fifth |
| The mean rose from 17 to 85 for half of every 2 s | Not found. The nodes' own CPU did not rise, and the tunnels' did | None |

## On 489 machines

`71879560`, with those changes, ran all of `veltra`. It did not collapse. A calm second had a p50 of 21 to 32 and a p99 of 70 to 140, and a jump did not show. A typical query took 18 for the clock, where the model has 12, and a typical post 85.
Without a zone, the p99 was mostly 70 to 200, and about 400 just after the cut.

**The zone's return, with a jump two seconds later, failed queries for four seconds.** [Falling back on the voters](falling-back.md) has the cause.
