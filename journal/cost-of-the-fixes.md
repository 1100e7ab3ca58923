# What the fixes cost

[Each bug's entry](bugs) has its own cost. This is their sum on the main job, against the release `8c18952`.

Six nodes on an otherwise idle 32-core virtual machine, the two commits in turn, three runs each:

```sh
scripts/bench-case veltra --duration 30s --set 'hot_spot.jump_every="12s"' --set 'writes.preload="2m"'
```

| Measure | `8c18952` | `bc0f9d1` |
| --- | --- | --- |
| Query p99, ms | 10.7, 7.3, 7.5 | 8.0, 7.4, 7.3 |
| Query p99, worst 10 s | 29.6, 7.7, 8.0 | 8.6, 7.8, 7.7 |
| Write acknowledgement p99 | 36.6, 26.5, 26.2 | 29.3, 27.8, 27.8 |
| Cores | 13.0, 11.4, 11.6 | 12.4, 11.5, 11.8 |

No run had a failed query or a wrong answer. The host was short of CPU during the first run of each. In the others a write took about 1.5 ms longer, which
fits the anchor's second sync. No other difference is larger than that between runs.

Since then a write also [waits for the third voter](bugs/last-write-of-a-lost-history.md). The same runs again:

| Measure | `8c18952` | `e5794a0` |
| --- | --- | --- |
| Query p99, ms | 8.7, 7.1, 7.4 | 7.9, 7.7, 8.3 |
| Query p99, worst 10 s | 12.3, 7.5, 7.8 | 9.9, 8.3, 9.5 |
| Write acknowledgement p99 | 28.2, 25.5, 25.7 | 28.9, 29.1, 30.7 |
| Cores | 11.5, 11.2, 11.4 | 12.1, 12.1, 12.6 |

None failed or was wrong. The host was short of CPU in the first run of `8c18952`, and the first and third of `e5794a0`. By the medians, a write takes 3.4 ms longer, a query's p99 is 0.5 ms higher, and the store needs 6% more CPU.

And again, after the fixes of disks, links and contended rows:

| Measure | `8c18952` | `f2aa5f1` |
| --- | --- | --- |
| Query p99, ms | 8.5, 7.1, 7.3 | 8.0, **13.2**, 7.2 |
| Query p99, worst 10 s | 9.8, 7.4, 7.8 | 8.4, **105**, 7.5 |
| Write acknowledgement p99 | 28.3, 25.5, 26.0 | 29.8, 38.7, 28.2 |
| Cores | 12.9, 11.1, 11.7 | 12.3, 11.6, 11.6 |
| Ready after a restart, s | 2.2, 1.9, 2.0 | 2.6, 2.1, 1.8 |

None failed or was wrong. The host was short of CPU in the first run of each. It was not in the second of `f2aa5f1`, which **missed the target** with a second at 156 ms. The cause is not known.
That did not come again in five more runs at `efe0a59`, whose worst 10 s were 7.2 to 8.7 ms, against 7.7 to 9.5 at `1235487`, before those fixes. Their other figures did not differ either.

After the fixes of copied tables, drains and sequences, two more sets:

| Measure | `8c18952` | `78c9577` | `8c18952` | `357112c` |
| --- | --- | --- | --- | --- |
| Query p99, ms | 7.5, 7.3, 7.1 | 7.5, **18.3**, 7.4 | 14.5, 6.9, 7.0 | 7.7, **19.6**, 7.1 |
| Query p99, worst 10 s | 7.7, 7.7, 7.3 | 7.8, **99.3**, 7.7 | 17.9, 7.1, 7.4 | 8.3, **40.7**, 7.6 |
| Write acknowledgement p99 | 26.8, 26.6, 26.4 | 28.5, 53.0, 28.8 | 43.3, 26.1, 25.6 | 28.5, 42.5, 27.9 |
| Cores | 11.8, 11.7, 10.9 | 12.4, 11.4, 12.1 | 13.4, 10.5, 11.1 | 12.0, 12.2, 11.3 |
| Ready after a restart, s | 2.3, 1.8, 1.9 | 2.1, 1.7, 1.7 | 3.4, 2.1, 1.9 | 2.0, 2.3, 2.0 |

None failed or was wrong. The host was short of CPU in the first run of `8c18952` in each set, and not in the two slow runs.
So three of these nine runs after the fixes had a slow spell on a quiet host, and none of `8c18952` did. Each was the second run of its set. The cause is not known.

After the last change of code:

| Measure | `8c18952` | `dffd41e` |
| --- | --- | --- |
| Query p99, ms | 10.5, 8.1, 8.6 | 10.3, 7.3, 6.9 |
| Query p99, worst 10 s | 17.7, 8.7, **60.7** | 12.2, 7.9, 7.4 |
| Write acknowledgement p99 | 34.8, 28.0, 30.2 | 37.6, 27.8, 27.6 |
| Cores | 12.3, 12.1, 10.8 | 13.4, 11.2, 11.3 |
| Ready after a restart, s | 1.9, 1.9, 1.9 | 2.2, 1.5, 2.0 |

None failed or was wrong. The host was short of CPU in the first two runs of `8c18952`, and the first of `dffd41e`. Here the slow spell on a quiet host came at `8c18952`, so the fixes are not its only cause.

With one node killed under that load and started 4 s later (`scripts/bench-restart --set 'writes.preload="2m"'`), it was ready after 1.6, 1.5 and 2.0 s
at `8c18952`, and after 1.9, 1.8 and 1.9 s at `582b2af`. No query failed or was wrong. When most nodes restart, a bare majority now waits 10 s for the rest.

Not measured: the first start after the upgrade, which reads all archived readings once, and the main job after a `DELETE`. A range that has had a correction [applies writes more slowly](bugs/good-readings-late-beside-a-delete.md).

## The fixes of 0.5.0

The same kind of machine, in turn, with the command of the main job in the manual. The second commit has the first fixes of every area but that of deleted readings on disk, and lacks what their testers then mended.

| Measure | `b7ec44c3` | `fb80b5e0` |
| --- | --- | --- |
| Query p99, ms | 7.6, 6.9, 6.9 | 7.1, 6.9, 6.7 |
| Query p99, worst 10 s | 7.9, 7.1, 7.4 | 7.5, 7.2, 6.8 |
| Write acknowledgement p99 | 20.5, 19.6, 20.2 | 19.8, 20.0, 20.0 |
| Cores | 9.2, 8.9, 8.3 | 9.3, 8.5, 8.5 |

No run had a failed query or a wrong answer, and no difference is larger than that between runs. The host was short of CPU during the first run of `b7ec44c3`.
These runs seal no history, so they do not show what its new placement costs moves and repairs. That has not been timed.

`bbf3342c` also has the fixes to erasing, mending, two histories and commits. The host was short of CPU during its third run or the run under faults that followed, which were measured together.

| Measure | `b7ec44c3` | `bbf3342c` |
| --- | --- | --- |
| Query p99, ms | 6.9, 6.8, 6.8 | 6.7, 6.9, 9.5 |
| Query p99, worst 10 s | 7.1, 7.3, 7.0 | 7.1, 7.6, 11.3 |
| Write acknowledgement p99 | 20.5, 19.8, 20.2 | 19.8, 20.2, 29.6 |
| Cores | 8.5, 8.1, 7.7 | 8.3, 8.2, 9.5 |

No run had a failed query or a wrong answer. One run of `scripts/bench-faults` at full load then exited with 0, with a p99 of at most 41 ms in the worst second of each fault.
It had failed requests, such as 233 queries on broken connections and 13 with `58000`.

`57cdf3b4` adds the fixes to mixed releases, recoveries and subqueries. The host was short of CPU during its first run.

| Measure | `b7ec44c3` | `57cdf3b4` |
| --- | --- | --- |
| Query p99, ms | 7.0, 6.8, 7.0 | 8.0, 7.0, 6.9 |
| Query p99, worst 10 s | 7.2, 7.0, 7.5 | 9.0, 7.4, 7.1 |
| Write acknowledgement p99 | 20.7, 20.1, 20.0 | 23.0, 20.4, 20.4 |
| Cores | 9.5, 9.1, 8.6 | 9.9, 8.1, 8.3 |

No run had a failed query or a wrong answer. An earlier set gave no figures: all six runs timed out, as the program had not been built.
