# One warm copy of a line's history

## The problem

`shift-review` from cold caches overloaded six nodes: at a quarter of its size they were 19 s behind, and 955 queries failed.
Each of a line's three to six copies decoded, cached and indexed the same three hours, at about 55 ns a reading. Several queries often did so at once for one column.

## Options

| Option | Result |
| --- | --- |
| Make a copy cheaper to warm: vector loops to unpack and pack, and Rice codes decoded a byte at a time | Built. In `BenchmarkReview` a first read went from 15.6 to 9.2 ms, and the next from 3.9 to 1.9 |
| Send wide reads of history to one copy | Built, with the leader as that copy, since every node knows it already |
| Let one reader fill a column while others wait, for at most 50 ms | Built |
| Store the index in segments | Not built: it adds bytes to every reading, for windows that few lines are asked for |
| Warm all history at a start | Not built: it is the same work, for lines that nobody may read |

A hot line must still be spread. A node counts its wide reads of each range, and past 125 a second sends a share of them the usual way, which grows as the cube of the time for 5 s.

## Measurements

Six nodes and the generator on eight cores, at `--scale 0.25 --warm-up 0s`. One run each, in ms, so small differences mean nothing.

| Build | Worst second | Worst 10 s |
| --- | --- | --- |
| Vector loops, and reads at the leader | | 272 |
| With the slow hand-over, and one filler | 713 | 164 |
| Staying with the leader while all nodes are behind | 158 | 75 |

At `0124fc5` and just after, three seeds had 31, 618 and 627 ms in the worst 10 s. No query failed, and from the fifth second every p99 was under 20 ms. **The target of 25 ms from cold is missed.**

At full size, on 32 cores, with seed 7 and one run each:

| Build | Warm-up | Worst 10 s | Failed | Cores |
| --- | --- | --- | --- | --- |
| `aa28e93` | 10 s | 2,769 | | 13.9 |
| Before the slow hand-over | 10 s | 150, at the jump | 693 in the warm-up | 9.1 |
| The same | None | 1,139 | 27 | |
| `0124fc5`, on a starved host | 10 s | 4,325. It was behind for 19 s, and then had 9 to 38 in each second | 10,761 in the warm-up | 12.7 |

In that last run the machine's cores waited 551 s for the host, and three more runs timed out with thrice that. So it does not show whether the later changes help at full size.

## Wrong guesses

- I expected reads at the leader to help a jump of the hot spot too. They made it worse, since all other copies were now cold when the load was spread at once.
  The worst seconds of four jumps were 38, 223, 115 and 24 ms, and with the slow hand-over 71, 13, 28 and 9.
- A read first left the leader as soon as that had a short queue. At a cold start every node has one, so the rule lapsed just when it was needed.

## Thirteen months

`scripts/bench-cold year` has 4.3 billion readings in 5.0 GiB of files, on one node with 1 GiB. Each figure is the first read of a line of 1,500 devices after a restart, with no file in the page cache.
It is one run, of two lines, on 16 busy cores.

| One sensor name of the line | Target, ms | Took |
| --- | --- | --- |
| An hour | 30 | 11, 8 |
| A day | 100 | 21, 18 |
| 13 months by UTC day | 1,000 | 252, 231 |
| 13 months by Berlin's days | 1,000 | **1,154**, 772 |
| 13 months by device | | 174, 214 |

On a smaller fleet, UTC days went from 1.2 to 1.9 s to 0.3 to 0.5, and Berlin's from 9.1 to 2.9. A read of three days or more is now divided among cores by batch,
day tables are read 32 KiB at a time, and a reader gets only the segments near its window. Local days stay dear, since the day tables are of UTC.

## One more run at full size

At `eef1f1e7`, on a host that withheld a third of a core, `shift-review` had 15.5 ms in the worst 10 s after the default warm-up, on 11.6 cores. But 611 queries failed in that warm-up, so cold caches still miss the target.
`control-room` ran just before it, with two cores withheld and no older build beside it: 10.1 cores, a p99 of 11.5, and 34 for writes. That is worse than at `fe68b8d`, and needs runs in turn.

## Where a cold start goes

At a quarter of the size, on six nodes and eight cores, fragments took 5.8 of the first 12.7 core-seconds. About a fifth of that made blocks from segments, a sixth built pages, and most of the rest
read blocks that had no page yet. Sealing the end of the load took another 8 to 13% of all. In `BenchmarkReview` one copy of a line takes about 0.45 core-seconds to warm, in parts of which none is over a tenth.

That run had 242 ms in its worst 10 s. One at 0.4 of the size had 897 ms, and was behind for 5 s. No query failed in either. A line's first read alone takes 10 to 25 ms, and a fifth of the queries are of lines.
So tuning will not reach 25 ms from cold. It would take summaries finer than an hour in the segments.
