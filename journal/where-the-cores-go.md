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
| A query | 4.05 | 10.2 | 0.5: a round trip and its own work | The next round 2.0, the generator 0.5, the keepers 0.6, the others of its batch 0.5. It computes for 0.1 |
| The same, with rounds of 2 ms | 2.70 | 8.8 | | That takes 4.2 cores in place of 3.4 |
| A post | | 27.6 | 4: a read of the clock, a commit with two syncs, and a round | The last round before a beat, up to 8; the beat, 2; its stamp, 6 or 10 |

So the machines are mostly waiting, for periods that were chosen to save CPU, and 38% of that CPU is still the price of rounds and beats.
At the peak the slowest queries are those behind a collection: it marks for 80 ms every 1.7 s, queries get 40% less meanwhile, and the queue takes 250 ms to drain.
