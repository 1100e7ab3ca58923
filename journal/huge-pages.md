# Huge pages after all

## The problem

After the index, profiles were flat, and a query that took 12 µs in a benchmark took 30 or more in a cluster. The time was in first touches of memory. Following pointers
through 1 GiB took 530 to 610 ns a step in that virtual machine, and 300 to 370 with huge pages. Go does not ask for them, and most distributions give them only on request.

An [earlier try](storage-memory.md#digests) had found no gain, from one run of each. Runs differ by more than the effect, so this time three nodes of one cluster had huge pages and three did not.

## Options

`veltra --scale 0.4`, CPU seconds in 15 s for each node:

| Option | In huge pages | All | Serving SQL | Resident |
| --- | --- | --- | --- | --- |
| None | 0 | 12.5, 12.3, 12.6 | 4.7, 4.9, 4.6 | 0.8 GiB |
| `MADV_HUGEPAGE` on the heap, once a second | 10% at most | Not compared | | |
| `MADV_COLLAPSE` on all of the heap | 89% | 11.7, 11.3, 11.5 | 3.8, 3.8, 3.7 | 8% more |

The advice alone comes too late: Go maps new heap afresh and touches it at once. It would also make a page fault wait for a whole huge page, which took 3 to 8 ms there.

So a background goroutine collapses memory, one huge page at a time. It takes only stretches that are seven eighths resident, so it does not bring back what Go has
given up. That last rule, and the pace, were not measured apart. Collapsing took about 1.5% of the store's CPU while heaps were still growing.

## What it cost idle nodes

1,000 idle nodes on 18 cores took 8.1 of them, against 3.3 for `da6b425`. A sixth was the search for resident stretches, on heaps of a few MiB that
had nothing to gain, and a sixteenth was reading `/proc/stat`. A process under 96 MiB is now left alone, and a quiet node reads its machine's CPU every 10 s.
That left 5.7 cores. The rest is many timers of one or two seconds, each of which wakes the process; one shared tick would be the next step.

## What it cost p99

Traces of small queries beside careless work showed all of a node's threads stopped for 11 ms at a time. A collapse holds the lock that page faults need, and in that virtual machine
the host had to supply each new huge page first. At a twentieth of the time, that set p99: 48 ms beside idle cursors, and 10 without collapsing.

Touching and freeing a huge page beforehand cut the median to 2.5 ms, but not the 90th percentile. So collapsing now takes at most a 300th of the time. Where it is quick, that is still
tens of MiB a second.

## Fetching the page first

At that pace, nodes had 6 to 10 MiB of 1,100 in huge pages after 25 s, so no short run had ever seen the gain. With no rests, three nodes took 410 µs a query, and the three beside them 460.

| 900 pages that the host had not supplied yet, ms | Median | 90% | 99% |
| --- | --- | --- | --- |
| Touching and freeing a huge page | 4.8 | 6.5 | 29 |
| The collapse right after it, on the same thread | 1.4 | 3.9 | 6.9 |

Sixteen collapses without that took 2 to 36 ms, and mostly over 6. Both steps are now one call of C: a touch in Go would hold a processor, and one by a system call the very lock in question.
A node now rests for two to seven times as long, and has its heap in huge pages after about 15 s. On such a host that takes up to a third of a core meanwhile, so a node that is short of CPU goes eight times more slowly.
Asking for huge pages as Go maps its heap was not built, since a query would then wait those 5 to 30 ms.

## A stock for the heap to grow into

Collapsing was still 0.57 of `veltra`'s 9.9 cores, 25 s after the load began. It touches all memory twice, and the second time at a moment when queries run.

| Option | Verdict |
| --- | --- |
| Allocate a huge untouched object, advise it, and free it | Reasoned. Its tables take 1 MiB for each GiB, and a collection that saw it alive would make the node refuse sensors |
| Advise each new piece of heap as Go maps it, by wrapping `mmap` at link time | Whichever goroutine touches a page first waits for the host, Raft's too |
| **Also keep up to 32 MiB touched, and move that into place with `mremap`** | Chosen. A move copies nothing, and the host is paid once, by a background thread |

With the stock, collapsing and stocking together were 0.00 to 0.06 cores in four profiles, from 13 s after a load began. In the first 5 s of a start with no warm-up they were 0.26.
A heap that outruns the stock at first got the second option. It now gets small pages, which are collapsed later: a flood of costly queries outruns any stock, and its faults should fall on it.
