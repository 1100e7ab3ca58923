# A line as a whole

## The problem

[Fusion](fusion.md) gained less on a cluster than when warm. These are CPU seconds in ten of half of each workload, on six nodes that share eight cores with the generator, at `9e892a45`:

| | All | Fragments | Of those, reading storage |
| --- | --- | --- | --- |
| `veltra` | 37.3 | 9.0 | About 4 |
| `control-room` | 50.9 | 16.7 | About 12 |
| `ragged` | 41.7 | 9.7 | About 5 |
| `condition` | 22.5 | 3.9 | About 1.4 |

Merging at the receiving node took 1.6 more in `veltra`. So the engine was 28% of that workload, and even at its floor it would save only a seventh of the cores.
No function of it was above 2%. In `control-room` a line's query went through 17 groups, each with its own pages: about 250 KB and 12,000 additions, for an answer of 12 cells.

## Options

| Option | Verdict |
| --- | --- |
| Pages by class for each group, with finer edges | Reasoned: about 100 µs, since each of 17 groups is still a chain of misses |
| Keep each group's last cells until a reading crosses the window's edge | Reasoned: helps only a window that is repeated, where a front page is nearly as good |
| Treat the line as a column whose slots are classes, and reuse the pages | Reasoned: pages are dropped at each fold, and some group of a line folds every two seconds |
| A journal of changes for each line, kept by the writer | Reasoned: checking each group is some 60 independent loads, so the writer need not know |
| **Keep the classes of all a line's devices** | Built. The joins run only for a batch whose rows have a new version |
| **A timeline: the line's readings in time order, under each class's summaries** | Built, for classes that last |
| A timeline with a class for each device | Reasoned: it reads as many bytes as the pages do |
| **Prefetch the tree of operators** | Built |
| Give the row cache each changed row | Not built. At three times `veltra`'s rate of changes, rebuilding tables was 0.6 s of 38 |
| A kernel that unpacks and sums in one pass | Reasoned: a third of 0.4 s |

A timeline is the one index that changes in place. Readers keep it up to date under a lock, during which nobody yields or reads history. A reader whose stamp is below that of a
reading in it uses the pages. It takes a column's new entries from the log, and after a fold it reads each slot from the last time that it took. So a backlog needs no rule of its own.
Nothing is ever taken out: after a few minutes it is full, and a new one is built.

## What each step gave

All of this is from a quarter of each fleet on six nodes and eight cores, of a machine whose other cores were overloaded. Each row is one run, and equal builds differ by a fifth.
Times are the median µs of a fragment.

Prefetching was switched on and off every 200 ms within one run, so its figures are the surest:

| `veltra` | `device` | `trend` | `latest` | `cell` | `at_risk` | `line` |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 49 | 45 | 30 | 67 | 168 | 257 |
| The tree is prefetched | 39 | 34 | 25 | 52 | 152 | 236 |
| Also the line's classes | 36 | 35 | 22 | 52 | 89 | 143 |

| `control-room` | `line_chart` | `model_chart` | `line_by_model` | `line_coldest` | Fragments' seconds |
| --- | --- | --- | --- | --- | --- |
| `69bc6c6c`, nearly overloaded | 716 | 955 | 861 | 757 | 17.6 |
| Timelines of 16 bytes a reading | 57 | 115 | 301 | 538 | 8.8 |
| Packed, and dropped when seldom read | 59 | 102 | 71 | 590 | 7.5 |

The last two builds also have huge pages, which took 11% off all CPU. `line_coldest` is by device, and has no timeline.

A tree is some hundreds of small objects. Reflection lists their cache lines at its 64th run, and each run starts by prefetching those. That costs about 5 µs, and saves 15.

## What failed

- The first timelines were never built. They had a quarter of the index's memory, and asked for eight times their size.
- Then building took 3.6 s of ten. Writing to thousands of bins at once cost 40 ns a reading. Readings now go to 64 times fewer bins, each of which is sorted within the cache.
- Then lukewarm lines took the room before the hot one came. Now a timeline needs four times the reads, to be built and to stay, once half of the room is taken.
- **A wrong answer.** The line's read copied one condition, whether corrections concern a window. Another change added to the original in the same minute, and both passed their tests.
  A window that began after a layer's earlier readings then missed its later ones. The independent check found it. Both now call one function, and storage's random test reads whole lines.

## Memory

Half of `ragged` on three nodes, which gives a node its full share, took 6.4 GiB after 75 s, and was still growing. So all of it takes about 13, and the target of 12 is missed. Of a node's 1.5 GB of heap,
674 MB were blocks, 112 their headers, 363 logs and 200 caches. By arithmetic, stamps of four bytes in the log would save 0.45 GiB in all, and so would a fifth less room for garbage, at a quarter more
collections. Neither was built. A block stays until 15.5 minutes after its end, so a slow sensor keeps far more than that.

## What is left

- A top-N by device over a window of its own is 400 to 600 µs for 2,140 devices, spread over twenty functions.
- A cold line takes 0.7 to 2 ms, and such lines are now most of the time that line queries take.
- Classes that follow work orders change too often for a timeline. With more than 128 classes, or a condition on the device, a line is read by batch.
- A window that starts before the readings in memory uses no timeline, not even for its recent part.

## Why the engine cannot halve the cores

At `0dd6ed9`, three nodes ran 0.4 of `control-room`, and 0.3 of `ragged`. Fragments took 24% and 15% of their CPU. All queries of a whole line that have no device among their keys were fused, and no function of the engine was above 2.1%.
System calls and thread wake-ups took 21% of `control-room`. These are its seconds, of 58.7:

| Part | Seconds | What was done |
| --- | --- | --- |
| Lines without a timeline | 5.0 | Nothing. A device is a few cache misses |
| Top-N by device | 3.6 | Reasoned: skipping devices by their extremes over a wider window leaves about a hundred single reads, and saves under 2% of all |
| Building timelines | 1.5 | Their scratch memory, over a quarter of all allocation, is now reused. I expected the time to fall too, and it did not |
| Sweeping idle pages | 0.43 | Now every eighth second while there is room: 0.07 |

A timeline starts at the earliest of 16 windows, so a hot line likely builds a second one soon after. Starting earlier might spare that, for more memory. It was not tried.
