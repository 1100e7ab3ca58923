# Bottlenecks, in the order found

The order is that of the fixes' commits, roughly, since parts were tuned side by side. Most figures are from a shared
machine, and each entry says how they were taken.

| | Bottleneck | Cure | Effect | Entry |
| --- | --- | --- | --- | --- |
| 1 | Planning each pasted query | A plan for each shape, found by a scanner | About 800 µs a query avoided | [plan-cache](plan-cache.md) |
| 2 | Encoding open blocks again at each fold | Append to the packed bits | 280 to 210 ns a reading | [storage-memory](storage-memory.md) |
| 3 | Loading Pebble's blocks for long windows | Rollups; four goroutines lost | A line's day from 100 to 26 ms | [storage-history](storage-history.md) |
| 4 | The hash table's comparisons | Match by hash, check by column | Half the time alone, and no visible change in a query | [query-engine](query-engine.md) |
| 5 | Bulk loads made the balancer split everything | Writes must stay hot longer | About 170 ranges to 70 | [balancing](balancing.md) |
| 6 | Rebuilding cached rows after each change | Patch them | 200 to 20 µs | [storage-checkpoints](storage-checkpoints.md) |
| 7 | Cache misses at a window's edge; bytes in the Raft log | Overlapped loads; integers in commands | 165 to 129 ns a cold device; 17 to 10.6 bytes | [storage-memory](storage-memory.md) |
| 8 | Reads queued at busy nodes | Replies carry the node's load | p99 down 30% | [routing](routing.md) |
| 9 | One goroutine parsing imports | Parse in parallel | 11.4 to about 3 s | [import](import.md) |
| 10 | Scans starved Raft on a saturated node | Lanes that yield to the network | p99 from 438 and 2,376 ms to 27 and 83 | [routing-overload](routing-overload.md) |
| 11 | Spellings that read all of history | More rules | 86 ms to 0.1, for one | [query-spellings](query-spellings.md) |
| 12 | The balancer waited for ticks between steps | Act at once | A jump spread in about 1.7 s, from 4 | [balancing](balancing.md) |
| 13 | Pebble seeks for windows just past memory | A cache of archived blocks | A line's hour from 2.6 to about 0.3 ms | [query-spellings](query-spellings.md) |

Those of large clusters are in [scale](scale.md) and [clock](clock.md).

## Still there

**A cost that does not depend on the load.** We took the 10 cores for nearly met, because the shared machine showed 8 to 10.
The first runs on a quiet machine showed 12 to 13. Twelve one-core nodes take 7.3 cores for 4,000 line queries a second and 10.6
for 14,500: a query adds 0.3 ms, and some 6 cores go on everything else. Six nodes with 50 queries a second and hardly any
writes take 0.9. Our reading is wake-ups of idle threads, ticks, frames and syncs, which a busy machine batches by accident.
We have no profile from the quiet machine to prove it. Limiting each node to two threads gave 9.1 to 9.4 cores, and a p99 over 120 ms.

**The ceiling on 24 cores.** 40,000 queries a second was already too many, with only 18 cores busy, and 3 million readings a second
brought queries to a stop. The host withheld CPU in both runs, and neither was profiled.

**Memory in a long, starved run.** The soak grew to 30 GiB and stayed there. It ended before we saw that, since the soak
script's own memory column overflowed at 2 GiB, so there is no heap profile. It is the first thing to look into.

[docs/performance.md](../docs/performance.md) has the commands.
