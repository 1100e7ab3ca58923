# The figures of 0.2.0

These were measured on the way to `8c18952`. Today's are in [docs/performance.md](../docs/reference/performance.md).

Figures are from `shoal bench` ([bench.md](../docs/reference/bench.md)), with default settings and a new seed for each run. Each is one run at `a163c29`, unless it says otherwise.
Latencies are in ms, and **bold** marks a missed target. No run had a wrong answer, and no measured query failed unless that is stated.
The commands need `go build -o bin/shoal ./cmd/shoal`, psql, curl and jq.

The machine is virtual, with 32 AMD EPYC cores for the nodes and the load generator. Its host has other tenants, so the same run can take half as many cores again
ten minutes later. [sizing.md](../docs/operate/sizing.md) has the figures for separate machines.

## The main job

Six nodes, 2.4 million sensors, 500,000 readings and 20,000 queries a second, for 70 s with one jump of the hot spot:

```sh
scripts/bench-case veltra
scripts/bench-local "--nodes 6" --workload control-room --duration 70s
```

| Measure | Target | `veltra` | `control-room` |
| --- | --- | --- | --- |
| Query p50 | | 2.3 | 2.9 |
| Query p99 | 10 | 4.7 | 9.5 |
| Query p99, worst 10 s | 10 | 5.6 | **12.5** |
| p99 of the query over a whole plant | 25 | 9.4 | 21 |
| Query p99.9 | 25 | 9.3 | 20 |
| Write acknowledgement p99 | 30 | 26 | 30 |
| Cores, all nodes | 5 and 10 | **11.8** | **14.9** |
| Memory, all nodes, GiB | 16 | 9.7 | 13.3 |
| Bytes a reading, with the Raft log | 3 | **4.4** | **3.9** |

The generator takes 4 to 5 more cores, and its own delay, 1 to 2 ms at p99, is part of every latency.

Runs differ. These are three of each on another such machine, with `--duration 30s --set 'hot_spot.jump_every="12s"' --set 'writes.preload="2m"'`.
[journal/baseline.md](baseline.md) sets them beside release 0.1.0, which is slower on `control-room` and on writes, and takes a fifth fewer cores on `veltra`.

| Measure | `veltra` | `control-room` |
| --- | --- | --- |
| Query p99, worst 10 s | **10.5**, 8.1, 8.3 | **12.7**, 9.7, 9.2 |
| Write acknowledgement p99 | 28, 26, 27 | **31**, 27, 27 |
| Cores | **12.6, 12.1, 12.0** | **12.7, 11.6, 11.2** |

## Other dashboards

All are `scripts/bench-local "--nodes 6"`, at 20,000 queries a second.

| Flags | p99 | Worst 10 s | Cores | Notes |
| --- | --- | --- | --- | --- |
| `--workload scripts/workloads/maintenance-desk.toml --duration 40s` | 5.9 | 7.7 | **11.4** | 28 queries were refused with `53000` while warming up |
| `--workload shift-review --duration 60s`, at `cd27fa8` on 30 cores | 9.9 | **317** | **10.2** | [Cold history](cold-history.md) kept it behind for the 10 s of warm-up, in which 1,195 queries failed, and one more. After that no second was above 20 |
| `--workload control-room --duration 32s --set dashboards.round_share=0.2 --set 'writes.preload="3m"'` | **37** | **45**; target 25 | **11.6** | A fifth of the pages arrive in one second out of ten. The other seconds have 5 to 20 |

`STEP=10 scripts/bench-stalls` cuts the hot line into 200 ranges on twelve one-core nodes, at 2,000 queries a second. Against a target of 100, p99 was **291** as the
cuts ended, and **211 and 243** while nodes stalled. Each range adds [about 13 µs](fixed-cost.md#a-line-in-200-ranges) to a query.

## The most queries

`scripts/bench-case most-queries --duration 8s --set 'writes.preload="2m"'` gives six nodes 24 cores. The target is 200,000 queries a second at a p99 of 100.
It **held 40,000**, at 67. At 60,000 the rate was kept up, at 161. While warming up, 564 queries were refused with `53000`. The most that it answers is about 70,000.

## Writes

| Command | Measure | Target | Measured |
| --- | --- | --- | --- |
| `scripts/bench-writes flood --duration 15s`: three nodes on eight cores | Million readings a second | 4 | 4.06. Two runs at `2643ee6` on another machine had **3.3 and 3.7** |
| `scripts/bench-writes untidy --duration 40s --set 'writes.preload="3m"' --set 'outage.from="-170s"'` | Query p99, worst 10 s | 10 | 8.5. Those two runs had **11.9 and 10.3** |
| | Seconds until the backlog was in | 30 | 11 |
| | Cores | 12 | **13.6** |
| | Memory, GiB | 16 | 7.7 |
| | Acknowledgement p99, with gateways that flush together | | 111 |

## One statement at a time, and a failing leader

`scripts/bench-lead 75ms --set 'writes.preload="2m"' --warm-up 3s`, under `veltra`'s load except where idle:

| Measure | Target | Measured |
| --- | --- | --- |
| One client's `INSERT`s and `UPDATE`s a second, idle cluster | 200 | 316 and 226 |
| The same, on the hot line | 60 | 66 and 66 |
| Query p99 in the worst second, hot range's leader paused | 100 | 62 |
| The same, killed | 100 | 64 |

The benchmark's client resends a query after 30 ms, and trusts a node again as soon as it answers. One that shunned every silent node for 2 s
[saw 2 s on a pause](lead.md#why-it-had-to-change).

A lookup by key among a million rows took [0.40 ms](row-keys.md) through pgbench, on an earlier commit.

## Backfill and delete

`scripts/bench-backfill 20 --duration 100s --warm-up 5s --set 'writes.preload="1m"'`, at `cd27fa8` on 30 cores, under the full `veltra` load:

| | Speed | Median second's query p99 | Worst second's |
| --- | --- | --- | --- |
| Before | | 4.2 | 4.3 |
| Backfilling 112 million readings, 20 hours of a line | 2.6 million a second. A run on another machine had 1.6 | 4.3 | 7.3 |
| Deleting them | 0.6 s | 4.2 | 12 |

That run ended before the disk was freed. In [a longer one](corrections.md), at `2643ee6`, table files fell from 5,218 to 410 MB between 70 and 160 s after a `DELETE` of 810 million readings.
A whole month was not run.

## Careless work

`scripts/bench-careless -length 5s` runs 29 loads, as [isolation.md](../docs/operate/isolation.md#measuring-it) describes. The target for another user's small queries is a p99 of 10, and they have 3 alone.
No node died, and the largest took 1,734 MiB of its 2,048.

| Others' p99 | Beside |
| --- | --- |
| 4 to 6 | Self-joins, an abandoned cross join, reports, large sorts, percentiles, catalog changes, reconnections, large posts |
| 7 to 10 | Idle cursors, a post far in the future, updates of a large row, long `INSERT`s, clients in tight loops, windows, lookups by key, many groups |
| **11 to 17** | Endless device or sensor names, ever new query shapes, exports, 9,900 tables, hundreds of clients in tight loops, portals, huge strings, long `IN` and `VALUES` lists, a large commit |
| **45** | A thousand stalled readers |

At ten times their size, on earlier commits, most loads were between 5 and **19**. Updates of a large row reached **247**, and ten large commits at once **3,200**, before they were all refused;
see [journal/stalls.md](stalls.md#what-is-left-and-what-failed).

## Many nodes on one machine

Each query [wakes several sleeping processes](wake-ups.md), and much of the cost is there at any rate of queries. All runs have `veltra`'s 500,000 readings a second.

```sh
scripts/bench-local "--nodes 200" --duration 50s --warm-up 5s --set 'writes.preload="3m"' \
	--set 'hot_spot.jump_every="20s"' --set 'hot_spot.jump_takes="5s"'
scripts/bench-local "--nodes 1000" --duration 15s --query-rate 2000,5000,10000,20000 \
	--set 'writes.preload="1m"' --set 'hot_spot.jump_every="1h"'
```

| Nodes | Queries a second | p99 | Worst 10 s | Cores | Target at 20,000 |
| --- | --- | --- | --- | --- | --- |
| 200 | 20,000, with two jumps | 55 | **72** | **21.8** | 25, on 14 cores |
| 1,000 | 2,000 | 23 | 26 | 21.9 | |
| 1,000 | 5,000 | 72 | 77 | 22.9 | |
| 1,000 | 10,000, which ended the run | 498 | **541** | 23.9 | 100, on 24 cores |

On 200 nodes, eight queries were refused while warming up. On 1,000, six posts got 503 and were sent again.

## Beside PostgreSQL

One plant of `veltra`, with its writes, on the same eight cores of the same machine, one after the other, at `7260d99`:

```sh
scripts/bench-postgres --duration 6s        # not as root
scripts/bench-case eight-cores --duration 6s
```

PostgreSQL 15.18 has one copy. Its settings are tuned for this load: all data fits its buffers, it is vacuumed and analysed, and JIT and parallel workers are off.
It has covering indexes for queries by device and by line, and one for open orders, but no rollup tables or time-series extension, which would help it. Shoal has six nodes and three copies.

| Queries a second | PostgreSQL's p99 | Shoal's p99 |
| --- | --- | --- |
| 50, 100, 200 | 134, 132, 173 | |
| 400 | 913 | |
| 600 | 3,473, with 514 a second answered | |
| 1,600 | | 6.7 |
| 10,000, 20,000, 30,000 | | 12, 15, 32 |
| 40,000 | | 104, which ended the run |

## Not measured

These were [measured for 0.1.0](figures-0.1.0.md), and not since:

- An hour's soak at full scale ([a small one](soak.md) was run), and long windows over days or a month of history.
- `ragged`, `fleet-wide`, `backlog` and `most-readings`.
- The moving hot spot on twelve pinned nodes, and `scripts/bench-slow-node`.
- The speed of import, backup and restore, and the cookbook's queries beside PostgreSQL.

Never measured: a month of the whole fleet's history, or any history that is too large for the page cache.

## On separate machines

### The machines

They were virtual, with 4 GiB a core. Their traffic passed through tunnels that used their own cores, 100 to 200 µs a packet at each end, and a round
trip took about 2.5 ms. Some were three times slower than others, and the host throttled one that was over about 70% busy.

Four-core clients sent the load to all the nodes, without TLS. Each figure is from one run on a new cluster, of a build that also logged some counters each
second. Latencies are in ms. In these runs no answer was wrong, and every audit found all acknowledged writes.

### One-core machines

276 machines in five zones ran two nodes each. The full load is 20,000 queries and 500,000 readings a second, after ten minutes of history.

```sh
shoal bench --url $URL --token $TOKEN --clients 5 --set 'hot_spot.jump_takes="5s"' FLAGS
```

| | 80 s, two jumps | Five minutes, four jumps, a machine and a zone lost |
| --- | --- | --- |
| `FLAGS` | `--warm-up 40s --duration 80s --set 'hot_spot.jump_every="30s"'` | `--warm-up 30s --faults` |
| Code | About `3ce5e09` | About `445fefa` |
| p50 | 16 | 15 |
| p99 | 41 | 47 |
| p99 in the worst 10 s | **78**, the first 10; target 50 | **215**, as the zone went; target 100 |
| p99 in the second of a jump | 131 and 78 | 82, 104, 350 as the zone went, and 126 |
| Failed queries | 0 | 6 of 6 million |
| A write's acknowledgement, p50 and p99 | 86 and 115 | 86 and 120 |
| The nodes' cores, and memory in GiB | 43 and 55 | 39 and 58 |

A query cost 4.5 messages, apart from replication. In both runs the first arrival of a hot spot was the slowest: p99 was 139 and 426 in that second.
During the first load, one or two thousand requests got 503 and were sent again. A few said `58000`, although no node was down.

| From second | Fault in the five-minute run | p99 in the worst second |
| --- | --- | --- |
| 126 | One of the first machines to join lost power | 42 in the next 10 s |
| 181 to about 210 | A zone of 49 machines was cut off, a few at a time | 369. Five seconds were over 100. With the zone gone, a typical second had 35 to 45 |

In another run the zone went 25 s after the machine, while that was being replaced. Two ranges then had no leader, refused with `58000`, and the run ended without an audit. One
had lost two of its three voters. The other's members were not recorded.

#### More load

At `445fefa`, in steps of 30 s, with a jump every 35 s:

| Queries/s sent, all but 5 queries answered | p50 | p99 in a typical second | p99 | p99 in the worst 10 s; target 100 |
| --- | --- | --- | --- | --- |
| 20,000 | 14 | 30 | 34 | 44 |
| 40,000 | 16 | 45 | 78 | **133** |
| 60,000 | 24 | 70 | 260 | **598** |
| 60,000 again | 25 | 70 | 157 | **324** |

89 machines at `--scale 0.3` held 20,000 queries/s at p99 127. Sent 60,000, they answered 32,000 a second, and were back to normal 4 s after the excess ended.
That run had `--timeout 2s`, and `shoal.lead` at 150 ms.

### Four-core machines

One node a machine, `--scale 0.1` for each, and two minutes of history, at `445fefa`. So 58 machines took 116,000 queries and 2.9 million readings a second. The whole hot spot jumped at once.

| 58 machines | 8 clients, 65 s, three jumps | 13 clients, 90 s, one jump |
| --- | --- | --- |
| p50 | 11 | 11 |
| p99 in a typical second; target 25 | **30 to 75** | **30 to 60** |
| p99 in the worst 10 s | **328** | **774**, the first 10 |
| p99 in the second of a jump, and in the next | 264 and 30, 489 and 171, 268 and 63 | 313 and 26 |
| Failed queries | 0 | 654 in the first 30 s, and none at the jump |
| The nodes' cores | 64 | 63 |

The clients' own delay had a p99 of 13 to 14, and is included. The balancer was still making several moves a second. In the second run a few nodes were overloaded from the warm-up until second 9, for reasons not known.

| Machines | Queries/s held with p99 under 100 | p99 there | Next step | Of linear; target 80% |
| --- | --- | --- | --- | --- |
| 12 | 60,000 | 64 | 204 at 80,000 | |
| 58 | 180,000 | 89 | 180 at 240,000, with none failed | **62%** |

The steps lasted 10 and 30 s, and are too coarse to give that share to better than a quarter.
