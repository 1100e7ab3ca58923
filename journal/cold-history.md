# Windows of hours, from cold

> **Partly replaced.** Read replicas no longer pull history. It lies in [segments](segments.md), and cold windows read their [summaries](summaries.md).

## The problem

`shift-review` asks for any window of the last three hours. From a cold start it was 40 s behind, and 8% of its queries failed. [An earlier profile](time-index.md#what-it-left) blamed
the followers' pulls of history and a seek for each device. Both were real, but 20 s later, with everything cached, a line query still took 2 ms, and over a third of that
was plain reads. The index had not filled, and on all but the hottest line it never would:

- A line has 9,000 step pages in three hours. Each needed three misses in 16 s, and then a pass of its own over 128 devices' blocks.
- At 13 bytes a reading and as much again in cells, one line's index took 95 MiB.
- The caches were sized by cores. A node with three cores and memory to spare had 288 MiB for blocks, where the whole workload needs about 435.

## Options

| Option | Verdict |
| --- | --- |
| Lay the cached blocks out by time, so that an edge is one run of memory | Reasoned: it spares translations and no cache lines. A plain read still touches about 20 a device, where the index touches 4 |
| Build 16 step pages from one pass | Built (`c7a0eee`). The hot line warmed sooner, but the cluster's steady cost did not fall: only that line fitted |
| **One compressed page for 16 steps, with its slot pages made in the same pass** | Built (`0af91ea`), in place of the last. It uses the blocks' own packing |
| Running sums for each device, so that any middle is two pages | Reasoned: as before, it gives no extremes and subtracts |
| Decode only the wanted devices' values from a step page | Tried, and not committed: 24 µs against 21 for 50 neighbours, and no gain for a fifth of a line |

A single step is still built alone, since an edge that slides with the clock needs two of the sixteen. The two cases are told apart by counting *different* steps that
are missed in a stretch. Columns that are read together get slightly different prices, or one query would build for all of them.

A missing edge used to cost a pass for each end of the window, with two more partial blocks where those met the pages. One pass now goes across up to 16 blocks.

`BenchmarkReview` in `internal/storage`, ms for a read of 1,500 devices. Runs differ by a third on that host.

| | Before | After |
| --- | --- | --- |
| One line at 500 reads a second: the first second, the next three, the four after | 1.24, 0.41, 0.21 | 1.01, 0.15, 0.14 |
| Its index, MiB | 95 | 61 |
| Eight lines at 10 a second: 4 s, 12 s, 16 s | 5.2, 1.55, 0.96 | 5.4, 1.58, 0.57 |
| Eight lines at 2 a second, at the end | 1.59 | 1.58 |

## What followers pull

| Found | Change |
| --- | --- |
| Each request listed up to 16,384 keys that the follower had, and the source hashed its own to skip them | A follower says from which time it has everything |
| Keys lie by device, so every widening round read nearly all the line's pages on disk | The first round goes as far again as the missed windows differ |
| The key that numbers commits made each flushed table overlap all the others, so pulled history was compacted again | A store that is never reopened has no such key, and no log |
| From cold every line looks hot. 47 followers pulled 2.3 GiB, while the voters were furthest behind | A copy pulls at once only if its misses are an eighth of the node's reads of copies. Otherwise it waits until they have cost as much as a pull |

Readers that missed the same column all fetched all of it, in step. Now each fetches ahead only the devices that no other has taken. None waits for another, since
that one may be a dear query that has lost its turn.

## On a cluster

Six nodes and the generator on a host where `veltra` takes 15 cores. One run each, with a warm-up of 1 s unless stated.

| Load | Commit | Behind for | Failed | Then, each second's p99 in ms | Cores then |
| --- | --- | --- | --- | --- | --- |
| A quarter of the fleet, 10,000 a second, 16 cores | Before | 19 s | 3 | 11 to 38 | 10 |
| The same | `0af91ea` | 7 s | 0 | 8 to 30, and 17 at a jump | 7.7 |
| Half of it (142,000 sensors), 20,000 a second, 24 cores | `a8e9f75` | 16 s | 66,000 | 6 to 15, one of 36, and 12 at a jump | 9.4 to 12.5 |
| Half (191,000 sensors), warm-up 10 s | `60722e9` | 23 s | 41,000 in the warm-up | 7 to 30, and 38 at a jump | 11.5 to 14 |
| The same | `36fd9bf` | 21 s | 34,000 in the warm-up, and 2 | 8 to 43, and 27 at a jump | 12 to 14 |

## Not solved

**A cold start at the full rate still falls behind for 15 to 20 s on that host.** Before the hot spot forms, all 20,000 queries a second are spread over all lines, and every replica of every line must
be fetched and indexed. That is about 200 core-seconds, with eight cores to spare. Fetching is a sixth of it, at 50 to 100 µs a sensor while a bulk load is still being compacted.
The cure would be to keep neighbouring devices side by side on disk, which [changes the format](long-windows.md#options), or to send a cold line's reads to one of its replicas.

## A workload that was not tuned to

`scripts/workloads/maintenance-desk.toml` has sensors from twice a second to once a minute, and overviews of whole lines. Its first run, at half the rate on 16 cores, was behind for 5 s and then
took 7 cores, with most seconds' p99 at 6 to 13 ms. By its profile, three kinds of read were dearer than they need be:

| Read | Cause | Change |
| --- | --- | --- |
| Eight neighbours in buckets | Each set of neighbours asked for bucket pages of its own, and read steps of all 128 | Under an eighth of a group, a read is plain |
| The newest value of each device of a line | It read backwards, which never filled the cache, and read every device's block | It fills the cache, and skips the devices that the log has |
| A window in the past | It passed over the log | The log knows its earliest time |

With those and the changes to pulls, the same seed was behind for 3 s, and followers held 0.4 GiB in place of 1.3. The worst second after the jump went from 39 ms to 11. The plain reads in
a later profile fell from 3.7 s to 2.7, which the cores did not show: 7 to 8 in both runs.
