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
| 14 | Ranges that had left stayed in memory; a read range's log was never cut | Weak pointers; look for a replica to save first | Flat memory and disk over an hour | [soak](soak.md) |
| 15 | Two wake-ups for each query, and Go's monitor thread | Read all sockets once a beat | 8.2 to 7.2 cores; a lone client from 400 to 3,100 queries/s | [intake](intake.md) |
| 16 | Cache misses in summaries | Digests and prefetching | 43 to 8 ns a device on a hot line | [storage-memory](storage-memory.md) |
| 17 | Decoding tags that the line before had | Resume after the shared ones | 225 to 140 ns | [line-protocol](line-protocol.md) |
| 18 | Syncs of a growing log | Zeros written ahead | About 240 to 70 µs of CPU a sync | [storage-checkpoints](storage-checkpoints.md) |
| 19 | Overloaded holders spent their time refusing; posts queued ahead of closing entries | A window at each gateway; a turnstile | 3,000 to 18,400 answers/s; 3 million readings/s held | [backpressure](backpressure.md) |
| 20 | The cache of archived blocks collided | Cache by column, evict by use | An hour's windows from collapse to 7.9 ms | [long-windows](long-windows.md) |
| 21 | One change invalidated 128 devices' cached rows | Validity by device | From collapse to 13 ms | [row-cache](row-cache.md) |
| 22 | Hourly buckets read every block | Rollups that end on the hour | A month's p99 from 20 to 6.4 ms | [storage-history](storage-history.md) |
| 23 | The pieces of a hot line each chose their own read replicas | The same nodes for all | p99 from 3 s to 33 ms | [balancing](balancing.md) |

Those of large clusters are in [scale](scale.md) and [clock](clock.md).

## Still there

**Wake-ups and packets.** In a profile of the soak, queries' own scans were 23% of the store's CPU, applying readings 7%, and system calls 31%, with the
scheduler at 15%. No single function is over 3% of its own, outside the kernel's switching. This share grows on a host where wake-ups are dear, which is why the same build takes
about 7 cores on one machine and 10 on another.

**A fixed cost for each range that a query crosses.** A line in 200 pieces costs 2 ms where a whole one costs 0.15. The pieces' batches have seven
devices each, and every piece closes its own stamps. Joining neighbouring batches, and closing for a whole node at once, are the cures. Neither is built.

**The first second of a jump at ten times the load.** The hot line needs 48 replicas, and has them after 0.8 s ([scale](scale.md)).

**A stall of about 200 ms**, in two of six runs on the slower machine, and now and then just after a large load on the faster one, where writes stalled with it.
The guess is a slow sync of the disk that all the nodes share. It was never caught in a trace.

[docs/performance.md](../docs/reference/performance.md) has the commands.
