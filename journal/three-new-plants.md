# Three new plants on tight cores

**The target is missed on all three:** a p99 of 25 ms in the worst 10 s, and no failed query, on nodes with a third more cores than the mean needs. No run had a wrong answer.

The workloads in `scripts/workloads` were written and committed before their author read the store's code, and never changed.

| Workload | Is |
| --- | --- |
| `wind-parks` | 120 small sites, 16 sensors a machine, links that drop, and a scattered hot spot that drifts and writes faster. 12,000 queries a second |
| `quality-hold` | Past windows on a line that nobody read before, with a jump every 7 s. `COPY` and `INSERT` writers, and pages of 16. 10,000 a second |
| `cold-stores` | Long lines of slow loggers, windows of up to two days, and flushes and refreshes on the clock. 6,000 a second |

## Full size

```sh
scripts/bench-tight 0-2 3,4 --workload scripts/workloads/wind-parks.toml --duration 25s
scripts/bench-tight 5-7 8 --workload scripts/workloads/quality-hold.toml --duration 25s
scripts/bench-tight 9-14 15 --workload scripts/workloads/cold-stores.toml --duration 25s
```

They ran side by side on one machine of 32 threads, old and new in turn, with the new client and a new seed each time. Its host withheld CPU in the first round (348 and 63 s), and less in the others (90, 0, 4 and 13 s).
The generator's own delay had a p99 of 6 to 21 ms, and is included. The first two workloads had less than a third to spare, and the last had more. Figures are the worst 10 s's p99, in ms.

| Workload | Cores | `9f7c1dcd` | Cores used | Now | Cores used |
| --- | --- | --- | --- | --- | --- |
| `wind-parks` | 3 | 4,391; 319; 3,080 | 2.6 to 2.9 | 239; 117; 199 | 2.2 to 2.6 |
| `quality-hold` | 3 | No report in 135 s; 2,212; 2,359 | 2.4 to 2.5 | 4,817; 705; 2,834 | 2.3 to 2.6 |
| `cold-stores` | 6 | 73,531 failed; 3,457; 22,330 failed | 3.6 to 4.1 | 1,909 and one failed; 106; 309 | 2.9 to 3.7 |

`quality-hold` is no better than it was. It is seconds behind when measuring begins, just after its history was loaded, and takes 8 to over 25 s to catch up.

## Scaled down

These had a core for each node, a busy machine and 22 s. Only the pairs are alike. The first three runs served to find the scale.

| Workload, scale and nodes | Before | `5d0355f2` | Cores used by that |
| --- | --- | --- | --- |
| `wind-parks`, 0.25, 3 | | 35 | 0.84 |
| `quality-hold`, 0.25, 3 | | 274 | 1.0 |
| `cold-stores`, 0.25, 3 | | 397 | 1.66 |
| `wind-parks`, 0.55, 2 | 524 | 122 | 1.41 |
| `quality-hold`, 0.5, 2 | 2,441 | 688; 103 in a run that logged its saves | 1.29 |
| `cold-stores`, 0.25, 2 | 10,121 failed | 10,640 failed while the machine stalled; 3,162 in a run of 12 s after 5 of warm-up | 1.02; 1.42 |

## Saves that did not yield

In `quality-hold`, seals and saves took a fifth of a node's CPU. In the run that logged saves, the slow seconds were those in which one of 170 to 330 ms of work was under way. Splits and merges start such saves.
My first guess was that a save hurries once another waits behind it. Some did, but those that kept to the allowance had slow seconds too.

A save yielded only between columns, and a column's increment may hold millions of readings. It now yields every 4,096, and writes the same bytes.
For a column of 307,200 readings, the longest step fell from 10 or 11 ms to 0.8 or 0.9. The first such call, which grows its lists, fell from 44 to 7.

**That showed no gain in the tail.** At full size `quality-hold` had 3,195, 2,032 and 4,358 ms without it, and 4,817, 705 and 2,834 with it. It is kept because a background task must yield within a turn.

## The CPU cap rests while clients wait

`cold-stores` falls seconds behind while its nodes use only half to two thirds of their cores. In one such spell a node was idle for a quarter of the time, and a dump showed a task resting for the [CPU cap](ration.md) while others waited for its turn.
With cold history many of its ordinary queries cost over 4 ms. They hold the connections for which the cheap ones wait, so capping them helps nobody. How much of the idle time is the cap's was not measured.

[An attempt](attempts/a-lone-user-keeps-half-the-cores.patch) leaves costly queries half of the cores, and not an eighth, while only one user reads.

| The worst 10 s's p99, ms | An eighth | Half |
| --- | --- | --- |
| `cold-stores` at full size | 1,909; 106; 309 | 348; 224; 124 |
| Cheap queries in `SCALE=0.4 scripts/bench-event costly-queries`, on eight cores | 3,113; 52; 65 | 4,784; 92; 62 |

It may trade one case for the other, and three runs cannot tell, so it is not merged. The tests in `cap_test.go` would need a second user.
A better rule would ask whether a cut made messages any less late, and give the cores back if not.

## Not done

- `quality-hold`'s first seconds at full size were not profiled. Nor were the slow seconds of `wind-parks`, which came about every 7 s at the same times in both programs.
- The price of timelines on small nodes (`LinesAreCrowded`) is unchanged. Building timelines took under 2% of the CPU in the profile of `cold-stores`.
- `shift-review` without a warm-up was not run.
