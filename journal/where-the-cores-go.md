# Where the cores go

## Before: `e40e609f`

The full job does not fit on the eight cores that were to be had, so this is half of `veltra` on six nodes, with a real disk: 10,000 queries, 1,000 posts and 250,000 readings a second.
The machine is a virtual Xeon whose other cores were busy. `perf` took 54,000 samples with their stacks, and each counts for the first part below that is on its stack. It adds about a fifth to the cores, most of that to sleeping and waking.
*Peak* is one node on three cores at 26,000 queries a second, which is 80% of the most that it answers within 100 ms.

| Part | Cores | Limit | The limit is | Peak: µs a query |
| --- | --- | --- | --- | --- |
| Sleeping and waking, with the runtime's monitor | 0.61 | 0.16 | 12,000 switches at 13 µs, which is what one thread fewer saved for each. There were 27,000 | 2 |
| Peer links: sending; reading | 0.31; 0.22 | 0.30 | 10,000 packets at today's 29 µs. There were 18,000 | |
| Syncs | 0.22 | 0.22 | Two for each node and beat | |
| The clock; Raft and copies | 0.07; 0.27 | 0.15 | One step for each beat and peer | 1 |
| SQL sockets | 0.23 | 0.20 | One read and one write, as at the peak | 20 |
| Sessions; formatting | 0.25; 0.06 | 0.18 | For these five rows, the same code with warm caches, as at the peak | 13; 5 |
| Routing | 0.22 | 0.06 | | 6 |
| Merging | 0.15 | 0.07 | | 7 |
| Fragments' operators | 0.30 | 0.14 | | 14 |
| Reading storage | 0.43 | 0.15 | | 15 |
| Posts; changes to rows | 0.30; 0.06 | 0.10 | 0.3 µs a reading | 5 |
| Applying | 0.37 | 0.15 | 0.2 µs for each copy | 1 |
| Allocating; collecting | 0.22; 0.11 | 0.11 | A third of the garbage | 4 |
| Other | 0.08 | 0.05 | | 1 |
| **All** | **4.5**, or 3.4 without `perf` | **2.0** | | **93** |
| Of that, in the kernel | 1.3 | | | 21 |

No function but the system call has over 2.5%. `control-room` and `ragged` differ only in storage's share: 18% and 9%, against 10%.

| Packets between nodes | Thousands a second |
| --- | --- |
| The clock: 26 a round | 7.7 |
| Reads at other nodes, and replies | 3.8 |
| Writes to leaders, and replies that found no ride | 1.5 |
| Raft and copies | 4.5 |

| A request's milliseconds | Typical | Slowest 1% | Limit | It waits for |
| --- | --- | --- | --- | --- |
| A query | 4.05 | 10.2 | 0.5: a round trip and its own work | The next round 2.0, the generator's timer 0.5, the keepers 0.3, the others of its batch 0.3. It computes for 0.1, and the rest is the client's |
| The same, with rounds of 2 ms and beats of 4 | 2.70 | 8.8 | | That takes 4.2 cores in place of 3.4 |
| A post | | 27.6 | 4: a read of the clock, a commit with two syncs, and a round | The last round before a beat, up to 8; the beat, 2; its stamp, 6 or 10 |

So the machines are mostly waiting, for periods that were chosen to save CPU, and 38% of that CPU is still the price of rounds and beats.
At the peak the slowest queries are those behind a collection: it marks for 80 ms every 1.7 s, queries get 40% less meanwhile, and the queue takes 250 ms to drain.

## What was tried

Variants took turns of 0.1 to 1.8 s, in random order within one cluster. That cancels a busy neighbour to about 1%, where turns of 3 s had left 4%.
A is 0.35 or 0.4 of `veltra` on eight shared cores. B is all of it and C a fifth, on 32 quiet EPYC cores, where the unchanged program took 6.4 and 2.0 cores, and had a query p99 of 9.3 and 7.6 ms.
All are in [one patch](attempts/cheaper-rounds.patch). **None of these was kept**: what saves over 3% also lengthens the tail.

| Variant | CPU, %: A | B | C | Query p99, ms |
| --- | --- | --- | --- | --- |
| No Go timers for the line and for hedges, which is a bound | -0.6 | | | |
| Another node's read is served on its link's goroutine | +1.1 | | | |
| Entries are applied on Raft's goroutine | +0.4 | | | |
| Those three. In A, also twelve statements for each runner | -3.3 | -1.8 | | B: 8.8 |
| One runner for each batch | 0 | +3.8 | | B: 9.4 |
| The runtime's monitor gets 4 ms of slack, not 1. A blocked read of the disk would hold its thread that much longer | -2.4, -2.1 | +0.2 | -1.6 | B: 8.8 |
| Two threads | -4.3 | -3.4 | +16 | B: 12.1 |
| Two threads, one runner, no timers and that slack | | -9.9 | | B: 13.5 |
| Also, an idle runner waits in the kernel and keeps its thread, so that no goroutine wakes a second one | | -12.2 | | B: 27 |
| That with three threads | | +0.2 | | B: 11.2 |
| Each node is pinned to two cores, or at a fifth to one | | -8.1 | -9.0 | B: 15.5. C: 7.8 |
| A runner that wakes prefetches the hottest 800 to 6,400 lines of code, which `perf` had listed | -0.6 to +1.0 | | | |
| The sync marker is not synced, which is a bound | | +1.5 | | B: 8.7 |

I expected most of the idle runner. It gets the 7% of the [patched scheduler](threads.md) without a patch, but then one thread has all the network, Raft and the posts, and is over half busy.
I also expected code to be what a cold core lacks. If so, it lacks the branch predictions and the first-level cache, which no prefetch brings.
Pinning a lightly loaded node gains for nothing, but two nodes may choose one core, so it stays with `--cores-per-node`.

One change was kept. While nearly all clients wait, batches used to follow each other with no pause, which is also when a node is behind. They now pause for half of the line's backlog, less a millisecond.
Three saturated one-core nodes answered 35,500 queries a second in place of 33,900, in 32 turns each. At first I left out the millisecond, and 16 `pgbench` clients fell from 41,000 to 29,000. With it, 4 to 100 of them are as quick as before.

## What stands in the way

Each further round costs six nodes 3.4 ms of CPU, and each beat 4.5 ms. Under half of a round's cost is its 26 packets, at about 50 µs each with their wake-ups. The rest is that smaller batches run colder.
So cores, a query's wait and a write's wait lie on [one curve](tempo.md#idle-cores-buy-time), and the three targets lie off it.

| Reasoned, and not built | Would gain | Why not |
| --- | --- | --- |
| A compiled step for routing and merging | At most 0.24 of 4.5 cores, by the first table | It is a second executor, and no function that it would remove has over 0.3% |
| One question goes round all the keepers: 13 packets a round | 0.16 cores at rounds of 4 ms | Three hops for every query, and a slow node delays those after it |
| A batch runs at a guessed stamp while its round is under way | 0.3 ms | Each reply must be held back, and undone if the guess was low |
| The leader reads the clock for its gathered writes | 1.5 ms of 21. Between real machines, about 6 of 75: half a pause between rounds | The read cannot overlap the commit, since a write that has too low a stamp cannot be taken back. Rights would be checked after parsing |
| Writes ride to their leaders | Measured [before](tempo.md#what-did-not-pay-or-was-not-built): nothing | They miss their beat |

### The peak

Six pinned nodes on the 32 quiet cores, with the generator on the others, in steps of 4 s. Each cell is one run of `ca38583f`, or of 0.5.0: thousands of queries a second, and their p99 in ms.

| Cores of the nodes | 0.5.0 | 0.6.0 | The nodes used | The generator's delay, p99 |
| --- | --- | --- | --- | --- |
| 12 | 30, 281 | 40, 98; 50, 112 | 8.8 | 4 |
| 18 | 50, 138 | 70, 97; 85, 107 | 13.6 | 4 |
| 24 | 80, 76; 100, 113 | 115, 54; 126, 125 | 17.4 | **28** |

On 24 cores the generator is a limit, but not the only one: with cores to spare for it, the p99 also passes 100 ms when the nodes are three quarters busy. The median is then still 7.
On two cores, the slow tenths of a second were those of collections. This is one node at 84% of its two cores, in 10 ms:

| Samples of 40 | Queries, with their replies | Marking | Write barriers | Sweeping |
| --- | --- | --- | --- | --- |
| Before a collection | 26 | | | |
| During its 140 ms | 16 | 12 | 6 | |
| The next 20 ms | 18 | | | 14 |

So each collection leaves a queue of 60 to 100 ms, every 6 s. A quicker marker takes more of the cores, and a slower one keeps the barriers on for longer, which by these figures comes to the same.
Only less to mark would help. That node's 360,000 objects took 75 ms, no kind was over a tenth of them, and no function had over a tenth of the barriers.

## After: `71879560`

Six cores were left, so this is 0.3 of `veltra`, with the earlier build just before it. One run each. The earlier one had stayed at the Full tempo since its preload, and the later one was at Busy.

| Part | `e40e609f`: cores | After | Limit, as above |
| --- | --- | --- | --- |
| Sleeping and waking, with the monitor | 0.33 | 0.41 | 0.13 |
| Peer links | 0.31 | 0.38 | 0.25 |
| Syncs | 0.09 | 0.17 | 0.17 |
| The clock, Raft and copies | 0.15 | 0.21 | 0.15 |
| SQL sockets | 0.13 | 0.14 | 0.12 |
| Sessions and formatting | 0.17 | 0.18 | 0.11 |
| Routing and merging | 0.22 | 0.22 | 0.08 |
| Fragments' operators, and reading storage | 0.42 | 0.41 | 0.17 |
| Posts and changes | 0.19 | 0.20 | 0.06 |
| Applying | 0.16 | 0.13 | 0.09 |
| Allocating and collecting | 0.15 | 0.15 | 0.07 |
| Other | 0.06 | 0.08 | 0.03 |
| **All** | **2.4** | **2.7** | **1.4** |
| Query p50, p99; write p99 | 6.3, 14; 60 | 4.1, 11; 30 | |

At full size, the two builds ran in turn on the 32-core EPYC, with one client and the command of [performance.md](../docs/reference/performance.md#the-main-job). The later one has that day's other changes too. No answer was wrong, and no query failed.

| | `e40e609f` | `05f77eed` | Target |
| --- | --- | --- | --- |
| Seconds that the cores waited for the host | 51, 4, 4 | 9, 22, 24 | |
| `veltra`: query p50 | 4.51, 4.35, 4.38 | 2.64, 2.66, 2.58 | 2.6 |
| Query p99 in the worst 10 s | 11.1, 9.4, 9.8 | 7.3, 7.7, 7.2 | 10 |
| Write p99 | 26.9, 23.8, 24.8 | **20.5, 21.0, 20.5** | 13 |
| Cores | 7.8, 7.0, 7.0 | **7.4, 7.9, 7.0** | 5.5 |
| A fifth: query p50 | 3.9, 3.9, 3.8 | 2.2, 2.2, 2.2 | |
| A fifth: write p99 | 22.5, 24.3, 33 | 19.3, 18.9, 19.2 | |
| A fifth: cores | 2.6, 2.3, 2.0 | **3.1, 3.1, 2.8** | 1.8 |
| `control-room`, once: query p50, p99; cores | 4.5, 12.2; 7.9 | 2.8, 9.3; 8.2 | |
| `ragged`, once | 4.5, 9.7; 7.4 | 3.1, 10.2; 8.1 | |

One run with `shoal.lead` at 100 ms had a p50 of 4.4 and 7.2 cores, so it saved less than the turns had shown. Separate runs differ by more than that saving.
