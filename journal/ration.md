# A ration for costly queries

> **Partly replaced.** The ration is now called the CPU cap, and [binds only while other processes fill the machine](tight-cores.md).

## The problem

[Standing back](sharing.md#costly-queries) had never been measured under its final rule. In `scripts/bench-event costly-queries` it left cheap queries at a p99 of 120 ms in the worst 10 s, at half the load on 16 cores, and 270 on eight.
Each costly query took about 13 ms of CPU, in pages of about 2 ms that each looked cheap. It also shipped megabytes, so a node allocated 200 MB a second, and encrypting and collecting lay outside any task.
A trace showed threads waiting 10 to 20 ms for the kernel.

## The design

Whatever the cause, it shows as messages that are read late, and the [probe for threads](threads.md) already measures that. So costly queries share a ration of cores, which a late probe cuts and a prompt one raises.
Offering the core to the kernel is gone.

| Step. One run each, at 0.4 of the load on eight cores of a busy host | Cheap p99 in the worst 10 s, ms | What it showed |
| --- | --- | --- |
| The ration | 279 | It hardly bound. Ordinary queries that were slow for once also queued behind the flood, and held their clients' connections |
| Tasks that are known to be costly have a flow of their own. The probe goes on during a collection | 211 | Still not bound |
| A query's cost is that of its statement and all its scans, and its scans are told | 281, with the last seconds at 42 to 69 | The calm part had 78, so this machine could say no more |
| The same at the full load, on 32 idle cores | 138 | 196 and 56 in the first two seconds, and then 14 to 23. 1,328 refusals had a p99 of 70 |
| With the first two changes below. Later pages of a read count as costly, and fresh scans pass those that have had turns | 125 | 246 in the first second, and then 13 to 24. 1,243 refusals had a p99 of 68 |

Both runs on 32 cores had a flood of 10 s. **The first second is what misses the target of 25**: 320 queries arrive at once, and none is known yet. It was not traced.

## Where it did harm

| Seen | Change |
| --- | --- |
| A cold cluster that was offered 100,000 queries a second refused 115,000 as too costly | The ration is never less than cheap scans take. Only 4 ms or more marks a statement. A task that rests leaves its place to other flows |
| With 18 nodes on six cores, three long scans had not ended after 5 s. The probe is always late there, so the ration is the likely cause | Fewer than six tasks are not rationed. The earlier rule had made the same mistake |
| Two to four queries of plain `veltra` were refused as it warmed up. By reading, cold caches made a crowd of them costly, and admission counted on the ration's few cores | Admission goes by the ration only after 2 s. Not measured again on 32 cores |

## The end of a shortage

`cpu-shortage` took 4.1 and 4.9 s on 32 cores, the second on a host that withheld some. For 2 to 3 s the nodes take in five million waiting readings, and answer about as many queries as arrive.
The clients' queue of 100,000 then goes in 1.5 s. To meet 2 s, those readings must give way to queries, as a backlog does. That was not built.

## Cost is CPU time

[I had thought](scheduler.md) that a thread's clock was of no use, since goroutines move. They seldom do within a turn. It costs 0.46 µs, so only a step of over a turn is checked against it, and only a task that has had a turn keeps a reading.
A first long step, or one that changed threads, counts as one turn. One in which the thread read from a disk counts whole.

## Half-done scans answer nobody

A stricter count in `TestManyGatewaysCannotBuryARangesHolders` showed holders that scanned at full rate and answered 3% for a second: a moderate scan went to the back of its queue at each turn.
Of a possible 4,800 answers it had 3,153. Ordering by a task's start gave 3,909, since its own work still put it behind those that had not begun. Keeping its place while it costs what was expected gave 4,673.

## Tests that changed

| Test | Now |
| --- | --- |
| `TestACostlyScanStandsBackOnlyOnAFullMachineBesideManyCheapOnes` | `TestCostlyQueriesTakeWhatKeepsCheapOnesQuick` |
| The poller's two tests of runners | `cpu/line_test.go`, with the same limits and more cases |

## The first second

A trace of it showed a node standing still for 200 ms before the first costly query came. The benchmark's 320 clients each started two more processes at that instant. They now start in the warm-up, and sleep in SQL.
At half the load on 16 cores, the first second then had a p99 of 54 ms, and the next ones 14 to 20.

| Floods of 80 clients with a new shape each, on three nodes and eight cores | The first second's p99, ms |
| --- | --- |
| As it is | 30, 38, 40, 37 |
| A new flood starts at the least ration | 47, 26, 43, 20 |

So that was not kept. A node on one thread also took 60 ms to add more, as only dear tasks counted. Any queue of tasks now does.

`cpu-shortage` took 2.4 s at half the load on 16 cores, in one run. The node had worked off the clients' queue after 1.6 s.

Once [the line no longer leaked](past-the-peak.md), eight floods of queries that were a little cheaper had 13 to 21 ms in their first seconds. Letting a new runner work for 5 ms before it looks at the network gave 13 to 42, in turn with those.
On a slower host, eight of the earlier kind had 26 to 93.
