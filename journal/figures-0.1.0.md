# The figures of 0.1.0

These were measured on the way to `da6b425`, and its scripts and package names apply. Today's are in [docs/performance.md](../docs/reference/performance.md).

Figures are from `shoal bench` ([bench.md](../docs/reference/bench.md)), with default settings and a new seed for each run. Each is
one run on the fast machine unless it says otherwise. Latencies are in ms, and **bold** marks a missed target. No run had a wrong answer.
The commands need `go build -o bin/shoal ./cmd/shoal`, psql, curl and jq.

| Machine | Is |
| --- | --- |
| Fast | A virtual machine with 32 AMD EPYC cores, for the nodes and the load generator. Builds and tests ran on six of them, at a low priority, except during the runs of `8a68b69` |
| Slow | The same kind with nothing else on it, on a host where the preload takes twice as long |

[sizing.md](../docs/operate/sizing.md) has the figures for separate machines. Runs marked † are of commits from `02891a0` to `66ebbac`, in which
a node with four cores read the clock twice as often. That is [about 1 ms quicker](intake.md#the-length-of-the-beat), for a tenth more CPU.

## The main job

Six nodes, 2.4 million sensors, 500,000 readings and 20,000 queries a second. Three runs on each machine, at `8a68b69`:

```sh
scripts/bench-case veltra
```

| Measure | Target | Fast | Slow |
| --- | --- | --- | --- |
| Query p50 | | 2.1, 2.1, 2.1 | 2.7, 2.8, 2.6 |
| Query p99, worst 10 s | 10 | 4.2, 4.2, 4.2 | 8.0, **53**, 7.7 |
| p99 of the slowest kind but `plant` | 10 | 4.2, 4.2, 4.3 | 7.7, 8.2, 7.3 |
| p99 of `plant` | 25 | 6.3, 6.3, 6.4 | 11, 12, 11 |
| Query p99.9 | 25 | 5.0, 4.9, 5.1 | 11, **76**, 11 |
| Write acknowledgement p99 | 100 | 86, 86, 86 | 88, 88, 87 |
| Cores, all nodes | 10 | 6.7, 6.7, 7.0 | 10.0, **10.8**, 9.8 |
| Memory, all nodes, GiB | 16 | 9.7, 9.5, 9.3 | 9.2, 9.3, 9.6 |

No query failed. The slow machine's second run had one stall of about 200 ms, whose cause is not known.
The generator takes 3 to 4 more cores, and its own delay, 1 to 1.7 ms at p99, is part of every latency.
[journal/baseline.md](baseline.md) compares these runs with the first version.

The fast machine's first run had `--duration 130s`. Its plot is `docs/latency.svg` at `da6b425`.

## Other loads

These are of `8a68b69` too, unless marked.

| `scripts/bench-case` | Target | Measured |
| --- | --- | --- |
| `ragged --duration 55s`, a fleet unlike `veltra` | As the main job | Worst 10 s p99 4.6, p99.9 6.0, write p99 85, 7.3 cores, 11.6 GiB |
| `fleet-wide --duration 30s` | 250 for that query, and the others as before | The slowest took 24; worst 10 s p99 4.3, 7.0 cores |
| `backlog` † | As the main job | Worst 10 s p99 3.6, p99.9 5.3, 7.5 cores |
| `most-queries`, 24 cores | 60,000 queries/s at p99 100 | p99 15 at 60,000, and 29 at 100,000, the last step |
| `most-readings` †, 24 cores | 3 million readings/s at p99 100 | p99 25, and 74 in the worst second, over 30 s |
| `line-day --set fleet.lines_per_plant=4 --duration 10s`, 24 hours by model | 100 | p50 7.7, p99 18 |
| `sensor-month`, 30 days by the hour | 10 | p50 3.3, p99 6.4 |

The month is from one node on an eight-core virtual machine, with 8.1 billion readings in 19 GiB, at `afd6f46`
(`--set fleet.lines_per_plant=2 --set fleet.devices_per_line=1500 --set writes.devices_per_gateway=50`). In the last two rows the files fit the page cache.

Dashboards that look back further than the 15 minutes in memory depend on a cache. At full load with windows of an hour, a cluster that
started cold [was 17 s behind](long-windows.md) until it was warm.

## An hour-long soak

`scripts/soak 62` † runs the full load with 25 minutes of retention, here on 20 cores. Other benchmarks and tests ran on the
remaining 12, and on the same disk, for about a third of the time.

| Minutes | Median second's p99, in the best and the worst minute | Worst second's p99 | Memory at the end, GiB | Folders, GiB |
| --- | --- | --- | --- | --- |
| 1 to 10 | 3.2 to 6.3 | 36 | 11.9 | 6.2 |
| 11 to 20 | 3.1 to 4.6 | 8.3 | 13.9 | 8.8 |
| 21 to 30 | 3.0 to 4.1 | 9.3 | 14.3 | 9.3 |
| 31 to 40 | 3.1 to 3.7 | 8.6 | 14.4 | 9.2 |
| 41 to 50 | 3.5 to 4.1 | 12 | 14.4 | 9.3 |
| 51 to 62 | 3.1 to 3.7 | 7.8 | 14.6 | 9.2 |

Over the whole run, the worst 10 s had a p99 of 9.5, p99.9 was 7.4, and the store took 7.8 cores. None of 74 million queries failed. Memory
still crept up by about 10 MiB a minute, in all, after it had filled. There were 19 false alarms by the end of the first minute, and none after. The 96
later elections are about what the 61 splits' new ranges need.

## A failing or slow node

`scripts/bench-faults` † breaks one node for 4 s under the full load. Clients resend a query after 30 ms and a write after 400 ms.
No query failed. The worst second is of the 19 that follow each fault, and so includes the node's return.

| Fault | Query p99 in the worst second; target 100 | Slowest write; target 1,000 | Restart until `/ready`; target 10 s |
| --- | --- | --- | --- |
| Hot range's leader paused | 18 | 494 | |
| Hot range's leader cut off | 6 | 496 | |
| Hot range's leader killed | 23 | 362 | 1.8 s |
| A clock keeper cut off | 4 | 496 | |
| Meta range's leader paused, at a jump | 16 | 496 | |
| Meta range's leader killed, at a jump | 7 | 332 | 3.0 s |

`scripts/bench-slow-node` † slows one keeper for 20 s, and measures the other nodes' clients. Their p99 may rise by half.

| Fault | p99 before | p99 during | Worst second |
| --- | --- | --- | --- |
| 50 ms of network delay, while it leads the hot range | 3.0 | 2.9 | 12 |
| A disk that takes 500 ms to sync | 2.9 | 3.7 | 4 |

[journal/lead.md](lead.md) compares values of `shoal.lead`, by `scripts/compare-leads`. `scripts/bench-restart` times a restart after a longer absence,
and `scripts/bench-overload` offers more load than a cluster can take; [the independent check](independent-check.md) has such runs.

## A moving hot spot

Twelve nodes, each pinned to one core, with a quarter of the fleet and its readings, at commits from `02891a0` to `8a68b69`. Rates rise in steps of 6 s.

| `scripts/bench-case` | Highest rate with p99 under 100 | Next step | Target |
| --- | --- | --- | --- |
| `storm` | 47,000 queries/s | 455 at 48,000 | |
| `uniform` | 34,000 | 193 at 35,000 | `storm` at 80% of this: 138% |
| `storm-unbalanced` | 19,000 | 344 at 20,000 | `storm` at twice this: 2.5 times |

| `scripts/bench-case`, two jumps each | Busiest node over the mean, 5 s after; target 1.3 | Highest in seconds 1 to 7 | p99 in the worst second after a jump |
| --- | --- | --- | --- |
| `jump-storm`, 12,000 line queries/s | 1.19, 1.16 | 1.26 | 32, 11 |
| `jump-mixed`, 20,000 queries/s | 1.15, 1.13 | 1.21 | 14, 8 |
| `jump-device`, one device drawing half of 20,000 | 1.21, 1.22 | 1.29 | 10, 50 |
| `jump-writes`, a spot that writes 100 times faster | 1.17, 1.21 | 1.29 | 5, 12 |
| `jump-history`, lines of a billion readings, 9,600 line queries/s | 1.14, 1.11 | 1.32 | 403, 57 |

| `scripts/bench-case` | Target | Measured |
| --- | --- | --- |
| `many-jumps`, 50 in 250 s | At most 1.5 times the ranges; a line query asks at most 8 nodes | 47 ranges became 46; at most 2 nodes; no voter moved |
| `flapping`, between two lines every 3 s | Little data moves | No voter moved. Read replicas were added 8 times, and nothing changed after second 40 of 90 |
| `steady` | No data moves | 5 moves and 8 merges just after the preload, and nothing after second 44 of 90 |

`scripts/bench-stalls` cuts the hot line into 200 ranges by hand, and stops each node for 200 ms, 1% of the time. A line query then takes about 2 ms of CPU,
so its 2,000 a second leave little room. The target is a p99 of 100.

| Run | p99 in its two steps with stalls |
| --- | --- |
| With no other benchmark running, at `02891a0` | 27, 39 |
| The same, at `66ebbac` | **598, 336** |
| The same, at `8a68b69` | 25, 36 |
| Two runs beside the soak, with `STEP=15` | **272, 202; 338**, 55 |
| The line cut before it is hot (`FIRST_RATE=100`), at `66ebbac` | **242, 242**, after 20 s in which it had been up to 3 s behind |

## Disk, import and backup

| Bytes a reading on `veltra`; target 3 | Without the Raft log | With it |
| --- | --- | --- |
| 30 days of two lines | | 2.5 |
| 12 minutes of the whole fleet | **3.5** | **4.2** |

[storage.md](../docs/internals/storage.md#compression) has the figures for real files and for noise. These are of commits before `a2d02d4`, on a machine that was busy with other work:

| Measure | Measured |
| --- | --- |
| `shoal import` of 20 million readings into six nodes; target 5 million a second | 6.1 million from long CSV, 7.6 from wide, 5.8 from line protocol |
| Backup of 81.5 million readings under load (`scripts/bench-backup --scale 0.25 --duration 70s`) | 16.7 s, or 4.9 million a second; 415 MiB |
| Query p99 during it | The median second rose from 8.9 to 13.4, and the worst from 11 to 187 |
| Restoring it into four nodes | 11.7 s, or 7.0 million a second |

## Beside PostgreSQL

One plant of `veltra`, with its writes, on eight cores. PostgreSQL 15 has one copy, only the primary keys and no tuning for
these queries, and ran while the machine was busy, so it can do several times better. Shoal has six nodes and three copies.

| | Highest rate kept up | p99 there | p99 at the lowest rate |
| --- | --- | --- | --- |
| PostgreSQL, `scripts/bench-postgres` | 400 queries/s | 2,589 | 251 at 50 |
| Shoal, `scripts/bench-case eight-cores` | 60,000, the last step | 6.7 | 3.9 at 1,600 |

The [cookbook](../docs/use/cookbook.md)'s queries, one at a time, over 2.44 million readings of 274 devices. Shoal has three nodes
in one process, on disks in memory. PostgreSQL 15 has default settings and only the primary keys. Means of ten, on six cores:

```sh
go test ./internal/sql/difftest -run '^$' -bench Dashboards -benchtime 10x -postgres
```

| Query | Rows | Shoal ms | PostgreSQL ms |
| --- | --- | --- | --- |
| Last value of each sensor | 188 | 0.6 | 379 |
| Trend in buckets | 96 | 0.6 | 0.8 |
| Line roll-up with model and open work orders | 6 | 0.7 | 68 |
| Top ten and threshold breaches | 10 | 2.7 | 69 |
| Gap filling | 24 | 0.3 | 1.2 |
| Time-weighted mean and integral | 49 | 4.4 | 83 |
| Percentiles and spread | 47 | 2.7 | 75 |
| Stale sensors | 29 | 0.3 | 1.2 |
| Counter increase | 24 | 3.7 | 60 |
| Time in state and stop counts | 46 | 6.5 | 115 |
| As-of join | 23480 | 20 | 112 |
| Per work order or batch | 63 | 0.8 | 22 |
| Per shift or local day | 10 | 1.6 | 77 |
| Drop-downs and raw zoom | 3 | 0.2 | 71 |
| Drop-downs and raw zoom | 238 | 0.3 | 0.3 |
| TSBS single-last-loc | 2 | 0.2 | 0.4 |
| TSBS last-loc | 75 | 0.2 | 1.1 |
| TSBS low-fuel | 38 | 0.3 | 1.2 |
| TSBS high-load | 26 | 0.5 | 2.0 |
| TSBS stationary-trucks | 0 | 0.6 | 9.0 |
| TSBS long-driving-sessions | 84 | 0.6 | 109 |
| TSBS long-daily-sessions | 84 | 1.4 | 145 |
| TSBS avg-vs-projected-fuel-consumption | 2 | 3.8 | 84 |
| TSBS avg-daily-driving-duration | 184 | 4.9 | 333 |
| TSBS avg-daily-driving-session | 552 | 15 | 433 |
| TSBS avg-load | 8 | 2.5 | 83 |
| TSBS daily-activity | 36 | 8.2 | 432 |
| TSBS breakdown-frequency | 6 | 11 | 461 |

## Every form of query

`go test ./internal/sql/exec -run '^$' -bench Protocols` sends 252 forms through a three-node cluster, one at a time. The median takes
0.32 ms as text, 0.30 unnamed and 0.28 prepared. The slowest, at 16 to 37 ms, scan or export a line's raw readings. `-bench Forms` times the engine alone.

## Not measured

- A month of the whole fleet's history, or any history that is too large for the page cache.
- Three million readings a second for longer than 30 s, by when checkpoints are still growing.
