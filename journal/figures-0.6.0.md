# The figures of 0.6.0

[The manual](../docs/reference/performance.md) has the commands. The runs took three virtual machines, one after another, each with 32 AMD EPYC cores and ext4, while the last bugs were being fixed.
Every program had the scripts and the `shoal bench` of 0.6.0: `SHOAL` named a wrapper that passed `bench` to that program, and all else to the one under test. 0.5.0 is `9f7c1dcd`.

| Machine | 0.6.0 was | Measured |
| --- | --- | --- |
| First | `a8289c91` | The main job, its fifth, the flood, the most queries |
| Second | `5b247ed9` | Faults, `ceffed6`, the steady state, other loads, five events |
| Third | `011bdd78` | The rest |

Times are in ms. "Stolen" is the core-seconds that the host withheld during a run, with its set-up, by `/proc/stat`. Every run that was begun is here, in the order in which it ran. None had a wrong answer.

## The main job, a fifth of it, the flood, and the most queries

| | 0.5.0 | 0.6.0 | 0.5.0 | 0.6.0 | 0.5.0 | 0.6.0 |
| --- | --- | --- | --- | --- | --- | --- |
| Stolen | 1 | 2 | 2 | 1 | 5 | 2 |
| Query p50 | 2.58 | 2.64 | 2.58 | 2.58 | 2.62 | 2.67 |
| Query p99 | 7.2 | 7.2 | 7.0 | 6.9 | 6.9 | 7.6 |
| Worst 10 s | 7.4 | 7.5 | 7.4 | 7.4 | 7.0 | 8.0 |
| Worst second | 9.2 | 10.6 | 9.2 | 12.4 | 8.5 | 15.2 |
| Write p99 | 20.5 | 21.0 | 20.0 | 20.9 | 20.2 | 21.2 |
| Changes' p99 | 18.7 | 21.8 | 18.7 | 21.9 | 18.6 | 21.2 |
| Cores | 8.04 | 7.43 | 8.59 | 7.01 | 9.03 | 7.75 |
| GiB | 6.2 | 5.3 | 6.2 | 5.3 | 6.2 | 5.3 |
| A fifth, with at most 1 stolen: query p99 | 5.6 | 5.3 | 5.3 | 5.3 | 5.6 | 5.1 |
| Its write p99 | 19.2 | 19.2 | 18.7 | 18.8 | 19.8 | 18.9 |
| Its cores | 2.46 | 2.70 | 2.76 | 2.37 | 2.72 | 2.82 |
| The flood, with at most 1 stolen: millions a second | 3.81 | 4.90 | 3.71 | 4.88 | 3.28 | 4.35 |
| Its GiB | 7.7 | 5.9 | 7.6 | 5.8 | 7.6 | 5.7 |
| The most queries: stolen | 2 | 35 | 1 | 2 | 7 | 1 |
| p99 and cores at 40,000 | 13; 12.3 | 9; 11.6 | 10; 12.7 | 8; 11.0 | 21; 13.5 | 16; 11.1 |
| 60,000 | 13; 14.6 | 14; 13.7 | 23; 14.8 | 8; 12.5 | 27; 15.4 | 8; 11.4 |
| 80,000 | 79; 17.0 | 64; 14.6 | 74; 16.8 | 48; 14.0 | 99; 17.6 | 32; 12.4 |
| 100,000 | 138; 19.2 | 91; 16.6 | 114; 18.9 | 51; 15.9 | 135; 19.5 | 20; 13.9 |
| 115,000 | | 549; 17.4 | | 160; 17.7 | | 48; 15.6 |
| 130,000 | | | | | | 60; 16.7 |
| 150,000 | | | | | | 893; 17.3 |

- The main job takes 14% fewer cores by the medians, and a fifth of it no fewer. The manual had compared 7.4 with a 9.6 from another host, which overstated the gain.
- **0.6.0 is a little slower in all three pairs** in the worst second, by 1 to 7 ms, for writes by under 1, and for changes of rows by 3. The cause was not looked for.
- The flood is 30% quicker. Starved runs had suggested that it was slower.
- The steps had two minutes loaded. The generator averaged 6.3 to 6.7 of its 8 cores over all steps, and 0.6.0's nodes never used 18 of their 24. So the limit may be the generator's.

### Beside the first version

| | `ceffed6` | 0.6.0 | `ceffed6` | 0.6.0 | `ceffed6` | 0.6.0 |
| --- | --- | --- | --- | --- | --- | --- |
| Stolen | 4 | 0 | 1 | 5 | 0 | 0 |
| Query p50 | 2.75 | 2.56 | 2.61 | 2.59 | 2.62 | 2.53 |
| Worst 10 s | 8.9 | 7.3 | 7.6 | 7.5 | 7.5 | 7.0 |
| Worst second | 16.3 | 11.2 | 15.4 | 9.5 | 14.9 | 10.6 |
| Write p99 | 88 | 20.4 | 87 | 20.9 | 87 | 19.7 |
| Cores | 13.8 | 6.65 | 13.0 | 6.91 | 13.1 | 6.36 |
| GiB | 6.7 | 5.4 | 6.5 | 5.4 | 6.6 | 5.3 |

The same job took 0.8 cores less on the second machine than on the first, so only pairs can be compared.

## Faults

`scripts/bench-faults --set 'hot_spot.jump_every="30s"' --set 'writes.preload="2m"'`, from a copy that was shortened to 90 s with a fault every 10 s. Each fault's row is the query p99 in the worst of its ten seconds.

| | 0.5.0 | 0.6.0 | 0.5.0 | 0.6.0 | 0.5.0 | 0.6.0 |
| --- | --- | --- | --- | --- | --- | --- |
| Stolen | 1,546 | 2 | 2 | 1 | 4 | 1 |
| Pause the hot leader | Failed | 27 | 31 | 31 | 171 | 27 |
| Cut off the hot leader | Failed | 36 | 39 | 31 | 37 | 30 |
| Pause the meta leader | Failed | 9 | 24 | 14 | 12 | 10 |
| Kill the hot leader | 1,499 | 39 | 15 | 28 | 19 | 18 |
| Cut off a keeper of the clock | 569 | 10 | 12 | 10 | 11 | 8 |
| Kill the meta leader | 45 | 14 | 21 | 37 | 13 | 14 |
| Reboot the hot leader | 24 | 46 | 38 | 39 | 39 | 28 |
| Roll the hot leader back | 36 | 40 | 36 | 40 | 32 | 35 |
| Failed queries | 215,732 | 0 | 0 | 0 | 0 | 0 |
| Query p99 | Failed | 8.4 | 7.7 | 8.1 | 8.6 | 7.6 |
| Worst 10 s | Failed | 10.8 | 10.9 | 11.9 | 102 | 9.8 |
| Write p99 | 442 | 23.9 | 23.4 | 23.8 | 25.6 | 24.1 |

The first run of 0.5.0 lost ten cores on average to the host, and says nothing about that release. Cutting off a keeper no longer costs more than it did. The roll-back is still 3 to 4 ms worse in every pair.

## The steady state and other loads

0.5.0 ran each of these once, just before 0.6.0's first run.

| | Program | Stolen | p50 | Worst 10 s | Worst second | Write p99 | Changes' p99 | Cores | GiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `disk-writes`, at 40.6 MB/s | 0.5.0 | 6 | 2.6 | 7.8 | 15.7 | 21 | | 8.4 | 13.5 |
| At 31.3 | 0.6.0 | 3 | 2.6 | 9.4 | 15.6 | 22 | | 7.4 | 12.1 |
| At 32.3 | 0.6.0 | 362 | 3.1 | 13.0 | 15.7 | 40 | | 9.0 | 11.8 |
| At 31.0, on the third machine | 0.6.0 | 12 | 2.7 | 10.4 | 17.0 | 26 | | 7.9 | 12.0 |
| `order-storm` | 0.5.0 | 1 | 473 | 27,142 failed | | 56 | 58 | 22.2 | 9.8 |
| | 0.6.0 | 0 | 2.6 | 7.8 | 24.6 | 20 | 29 | 10.1 | 6.5 |
| | 0.6.0 | 96 | 4.6 | 15.2 | 28.3 | 36 | 42 | 12.1 | 6.6 |
| | 0.6.0 | 0 | 2.6 | 7.0 | 10.5 | 20 | 18 | 10.1 | 6.6 |
| `control-room` | 0.5.0 | 1 | 2.8 | 10.0 | 11.1 | 23 | 21 | 8.7 | 7.2 |
| | 0.6.0 | 1 | 2.8 | 10.0 | 12.6 | 24 | 24 | 7.3 | 6.0 |
| | 0.6.0 | 49 | 3.0 | 10.9 | 16.1 | 27 | 28 | 7.7 | 5.8 |
| | 0.6.0 | 1 | 2.8 | 9.6 | 11.5 | 23 | 23 | 6.5 | 5.7 |
| `ragged` | 0.5.0 | 1 | 2.9 | 8.0 | 14.3 | 21 | 18 | 7.9 | 7.1 |
| | 0.6.0 | 0 | 2.8 | 7.7 | 9.7 | 21 | 21 | 6.4 | 5.9 |
| | 0.6.0 | 80 | 3.3 | 12.1 | 22.8 | 29 | 28 | 8.0 | 6.4 |
| | 0.6.0 | 0 | 2.8 | 7.3 | 9.5 | 20 | 20 | 6.5 | 6.1 |
| `shift-review --scale 0.25 --warm-up 0s --duration 25s` | 0.6.0 | 0 | 2.6 | 11.8 | 21.4 | 26 | 24 | 4.0 | 4.5 |
| | 0.6.0 | 22 | 2.7 | 13.7 | 23.3 | 26 | 24 | 4.1 | 4.8 |
| | 0.6.0 | 0 | 2.7 | 11.6 | 18.0 | 26 | 27 | 4.7 | 4.9 |
| `shift-review --duration 40s` | 0.6.0 | 19 | 3.3 | 13.6 | 16.6 | 47 | 46 | 10.3 | 17.3 |

In the warm-up of the full `shift-review`, 198 queries were refused and 38 timed out. While 0.6.0's first `order-storm` loaded its rows, five `COPY` statements got errors, whose codes were not kept. Its audit was clean.

## Three new plants, and tight cores

`solar-farms`, `data-halls` and `rolling-mills` were written without reading the store, tried once at 3% of their size, and not changed. From here on, 0.5.0 did not run beside 0.6.0, for lack of time.

| Six nodes, 25 s, at most 2 stolen | Worst 10 s | Worst second | Write p99 | Cores |
| --- | --- | --- | --- | --- |
| `solar-farms` | 33, 28, 34 | 110, 45, 48 | 120, 81, 90 | 4.8, 4.9, 5.0 |
| `data-halls` | 8.1, 8.0 | 9.9, 11.6 | 25, 26 | 7.0, 7.0 |
| `rolling-mills` | 9.4, 10.2 | 20, 59 | 30, 30 | 4.7, 4.8 |

No query failed. A third run of `data-halls` was cut off in its 22nd second, when the machine's time ended. `solar-farms` is slow with cores to spare. Its gateways and pages come in bursts on the clock, but the cause was not looked for.

On three cores, the first five ran side by side with 0 and 4 stolen, and the last three with 17 and 19. The generator's own delay had a p99 of 4 to 7. The scales of the last three were guessed beforehand.

| Three cores | Cores | p50 | Worst 10 s | Worst second | Write p99 |
| --- | --- | --- | --- | --- | --- |
| `cell-formation` | 0.96, 1.02 | 2.5, 2.6 | 16.9, 14.2 | 31, 23 | 76, 72 |
| `water-networks` | 1.38, 1.56 | 3.0, 3.6 | 15.9, 29.3 | 26, 57 | 40, 55 |
| `paper-mills` | 1.30, 1.53 | 3.6, 4.0 | 14.2, 17.4 | 31, 30 | 39, 44 |
| `wind-parks` | 1.67, 1.97 | 4.5, 5.2 | 19.7, 38.7 | 45, 75 | 38, 45 |
| `quality-hold` | 2.06, 2.32 | 6.8, 9.8 | 150, 134 | 203, 172 | 87, 107 |
| `data-halls` | 2.28, 2.04 | 9.4, 5.0 | 129, 38 | 183, 61 | 87, 59 |
| `rolling-mills` | 1.71, 1.80 | 5.0, 4.3 | 81, 37 | 115, 122 | 76, 65 |
| `solar-farms` | 2.26, 1.77 | 55, 6.3 | 2,834, 532 | 2,900, 565 | 276, 262 |

No measured query failed, but three timed out in the warm-up of the first `solar-farms`.

```sh
NODES=1 RATES=12000,16000,20000,24000,45000,4000 scripts/bench-overload --workload veltra --scale 0.03 \
	--set 'writes.preload="2m"' --connections 4000 --timeout 2s --duration 6s
```

Those steps got 11,179, 10,206, 8,043, 6,762, 1,941 and 3,788 answers a second, with nothing stolen. The first ended at 12,026 with none failed. In the last, some failed in the first second, and the others had p99s of 1,606, 1,032, 520, 67 and 15.

## Events and many nodes

The manual has the only run of each. The events had at most 7 stolen. In `cpu-shortage`, 113,152 queries failed. With `costly-queries`, only the flood's first second was over 28.
24, 200, and with `--pass-clients` 200 and 1,000 nodes had 64, 58, 2 and 128 stolen. Their worst seconds were 23, 168, 14 and 50, and they took 9, 26, 22 and 87 GiB. No measured query failed.

## History

`scripts/lookback -lines 24 -days 8` loaded 9.7 GiB on each of three nodes with `--memory-per-node 2560MiB`. They then shared eight cores with the client, and were restarted before each row. Nothing was stolen.
`run` had `-rate 6000 -hot 0.8 -evict 1s -duration 12s` and the mix `device=60,cell=19.5,model=18,chart=2,plant=0.5`, with buckets of 5 minutes, or of 30 for a week.

| Window | Cores | p99 by second |
| --- | --- | --- |
| 8 hours | 2.5 | 79, 22, 12, 7, 11, 8, 6, 10, 14, 7, 10, 6 |
| A day | 2.6 | 101, 21, 12, 7, 7, 13, 7, 8, 7, 24, 7, 8 |
| A week | 4.3 | 1,355, 620, 49, 14, 31, 18, 15, 23, 12, 11, 12, 19 |

`once` with `-evict 1s` read five lines each: `chart:24h:5m` in 11.9, 14.9, 9.0, 7.9 and 9.7, and `chart:168h:30m` in 12.6, 9.9, 12.9, 13.3 and 11.5.

- **13 months by Berlin's days take four times as long as in 0.4.0:** 1,180 and 1,097 against 284 and 245, on another machine. By UTC's they take 190 and 131 against 104 and 115. The cause was not looked for.
- **`scripts/bench-repair` had not ended after 260 s,** with 15 stolen. It had killed its node. Its output was lost with the time-out, so it is not known whether the voters, the repair or the script's own wait stalled. With 0.4.0, which did not wait for a range's history, the voters were back in 27 s.
  Three more runs at `ca4ffd21` spent 132 to 146 s loading. All ranges but one were whole within 30 s of the kill, and that one was not when the runs were stopped, after over 80, 90 and 100 s.
  With `GIB=4` the last range was whole after 38, 32 and 39 s, which fits 20 s and one node's 256 MiB a second. That would be 86 s for 16 GiB, so the larger repair is slower than its rate, or stalls. The script's MiB/s is now always 0, since history is copied before a voter is replaced.
- `scripts/bench-orders`, with 97 stolen, had p99s of 946, 676 and 223 in its first seconds, and then 5 to 13.
- `scripts/bench-replay --duration 80s` stored all its readings, and no query failed. Its gateways had to repeat at least five requests. Their errors filled the output that was kept, so its time is not known.
- `scripts/bench-undo` put the day back in 8 s and the orders in 1.4.

## Single readings

These are ns a reading over one sensor and over 100: medians of three runs side by side, with `-benchtime 200ms`.

| Kind | 0.6.0 | DuckDB 1.5.1 |
| --- | --- | --- |
| `rms` | 0.1, 0.1 | 8.8, 8.9 |
| `filter` | 1.3, 1.3 | 9.2, 7.5 |
| `percentile` | 3.6, 9.7 | 30.3, 29.3 |
| `histogram` | 5.6, 5.4 | 14.4, 13.6 |
| `moment` | 3.3, 2.6 | 19.0, 18.6 |
| `fit` | 3.6, 3.4 | 10.5, 10.3 |
| `lag` | 9.3, 8.9 | 122.7, 123.9 |
| `rms_about_a_set_point` | 4.3, 3.5 | 7.4, 6.8 |
| `rms_by_device` | 3.7, 2.8 | 35.0, 26.7 |
| `rms_by_second` | 6.7, 6.3 | 66.0, 63.6 |
| `bands` | 4.7, 3.3 | 44.7, 26.5 |
| `outside_a_band` | 4.7, 2.8 | 14.2, 8.3 |
| `either_side` | 3.0, 2.2 | 20.8, 13.0 |
| `case` | 6.0, 3.9 | 21.3, 13.6 |
| `excess` | 3.5, 2.3 | 20.0, 16.2 |
| `three_percentiles` | 11.5, 14.4 | 107.7, 90.4 |
| `median_by_minute` | 11.2, 9.5 | 85.2, 81.8 |
| `fine_histogram` | 9.6, 6.3 | 26.1, 14.6 |
| `heat_map` | 12.2, 7.7 | 43.8, 37.8 |
| `distinct` | 10.3, 12.8 | 14.2, 14.3 |
| `kurtosis` | 5.3, 6.8 | 42.5, 45.5 |
| `logarithm` | 3.6, 4.0 | 7.0, 12.1 |
| `fit_by_device` | 22.4, 19.2 | 65.0, 64.1 |
| `farthest` | 2.7, 2.2 | 9.3, 16.7 |
| `rate` | 16.2, 22.2 | 140.3, 145.5 |
| `crossings` | 7.2, 7.1 | 120.0, 129.7 |
| `moving_mean` | 40.0, 36.4 | 239.2, 243.0 |
| `moving_peak` | 59.1, 62.5 | 633.0, 423.7 |
| `running_sum` | 38.3, 37.1 | 303.0, 292.7 |

## During the release's development

`0a359ed8` ran in turn with 0.5.0 (`9f7c1dcd`) on a virtual machine with 32 AMD EPYC cores and ext4. Both had the scripts and the `shoal bench` of `0a359ed8`:
`SHOAL` named a wrapper that passed `bench` to that program, and all else to the one under test. No run had a wrong answer or a failed query. Times are in ms.

"Wait" is how long the machine's cores waited for the host's, in core-seconds. Each column is one run, in the order in which they ran.

### The main job, a fifth of it, and the flood

The first is the command in [performance.md](../docs/reference/performance.md#the-main-job). The second adds `--scale 0.2 --duration 12s`. The third is `scripts/bench-writes flood --duration 10s`.
The wait covers all three, about two minutes. The last column ran alone, later and on a fresh machine, because the host had starved four of the six.

| | 0.5.0 | 0.6.0 | 0.5.0 | 0.6.0 | 0.5.0 | 0.6.0 | 0.6.0 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Wait | 22 | 44 | 907 | 1,023 | 495 | 598 | 1 |
| Query p50 | 2.7 | 4.5 | 9.0 | 9.7 | 5.1 | 5.2 | 4.3 |
| Query p99 | 7.5 | 16.4 | 77 | 39 | 86 | 17.0 | 9.3 |
| Worst 10 s | 8.0 | 28.8 | 109 | 43 | 114 | 19.6 | 9.5 |
| Worst second | 9.5 | 65 | 139 | 65 | 153 | 39 | 14.2 |
| Write p99 | 22 | 88 | 180 | 114 | 174 | 57 | 24 |
| Cores | 9.6 | 7.4 | 11.3 | 10.8 | 11.3 | 9.0 | 6.7 |
| GiB | 6.3 | 5.9 | 6.6 | 6.4 | 6.7 | 6.0 | 5.9 |
| The generator's delay, p99 | 2.0 | 2.8 | 14.5 | 9.3 | 9.9 | 3.3 | 2.4 |
| A fifth: query p50 | 2.2 | 4.0 | 5.6 | 5.2 | 2.5 | 6.5 | |
| A fifth: query p99 | 5.6 | 10.3 | 46 | 16.8 | 8.5 | 32 | |
| A fifth: write p99 | 19 | 64 | 139 | 55 | 61 | 119 | |
| A fifth: cores | 3.1 | 3.2 | 5.4 | 4.2 | 3.8 | 4.7 | |
| Flood: millions of readings a second | 3.45 | 2.68 | 1.50 | 2.37 | 2.31 | 3.33 | |

- The main job takes fewer cores in every pair, and queries wait longer on a quiet host.
- The first run of 0.6.0 has write p99s of 88 and 64, though its wait was small. Four later runs on a quiet host, three of them with faults, had 24 to 28. The cause was not found.
- A fifth of the load shows no gain in these runs.
- Whether the pacing of writes costs throughput is still open. The best floods differ by 3%, and the pair with the least wait by 22%, both against 0.6.0. The starved pairs favour it.

### Faults

`scripts/bench-faults --set 'hot_spot.jump_every="30s"' --set 'writes.preload="2m"'`, from a copy that was shortened to 90 s with a fault every 10 s. The faults and their lengths were the same.
The host was quiet. Each fault's row is the query p99 in the worst of its ten seconds.

| | 0.5.0 | 0.6.0 | 0.5.0 | 0.6.0 | 0.5.0 | 0.6.0 |
| --- | --- | --- | --- | --- | --- | --- |
| Wait | 2.4 | 0.9 | 1.1 | 2.0 | 1.7 | 1.6 |
| Pause the hot leader | 31 | 35 | 33 | 29 | 42 | 29 |
| Cut off the hot leader | 33 | 28 | 37 | 36 | 41 | 52 |
| Pause the meta leader | 11 | 12 | 12 | 15 | 12 | 14 |
| Kill the hot leader | 22 | 36 | 34 | 25 | 31 | 32 |
| Cut off a keeper of the clock | 13 | 42 | 9 | 28 | 9 | 30 |
| Kill the meta leader | 9 | 17 | 11 | 13 | 32 | 12 |
| Reboot the hot leader | 17 | 25 | 21 | 26 | 33 | 35 |
| Roll the hot leader back | 32 | 41 | 34 | 35 | 34 | 58 |
| The whole run: query p50 | 2.6 | 4.2 | 2.6 | 4.3 | 2.6 | 4.3 |
| Query p99 | 7.7 | 10.2 | 7.8 | 9.7 | 8.0 | 10.3 |
| Worst 10 s | 9.1 | 11.8 | 9.7 | 10.7 | 16.3 | 14.5 |
| Write p99 | 23.0 | 26.9 | 23.7 | 26.4 | 26.8 | 27.9 |
| The longest write | 434 | 440 | 432 | 434 | 434 | 440 |
| Cores, without nodes once they were restarted | 7.5 | 5.5 | 6.9 | 5.6 | 7.1 | 5.8 |
| Attempts at a query that met `58000` | 23 | 43 | 30 | 15 | 39 | 44 |
| Attempts that lost their connection | 340 | 413 | 362 | 327 | 347 | 499 |
| Errors in changes of work orders | 13 | 21 | 19 | 17 | 15 | 13 |

Cutting off a keeper costs about three times what it did, in all three pairs. The cause was not looked for. The roll-back is worse in all three too, by 1 to 24 ms.

### 0.6.0 alone

These ran once each, with two minutes loaded and a wait of 1.2 in all.

`scripts/bench-local "--nodes 6" --workload order-storm --duration 25s --warm-up 12s` took 10.3 cores and 7.4 GiB. Queries had a p50 of 4.4 and a p99 of 9.9, or 10.0 in the worst 10 s.
Its 2,010 changes a second had a p50 of 13 and a p99 of 35, and none failed. The write p99 was 23.

`scripts/bench-case most-queries --duration 5s`:

| Queries a second, wanted | Answered | p99 | Write p99 | Cores of 24 |
| --- | --- | --- | --- | --- |
| 40,000 | 39,902 | 11.2 | 24 | 11.0 |
| 80,000 | 79,834 | 37 | 37 | 15.2 |
| 100,000 | 100,009 | 86 | 75 | 16.4 |
| 125,000 | 118,661 | 307 | 80 | 18.1 |

The generator averaged 6.8 of its 8 cores over the four steps, while the nodes left six idle in the last. So the limit may be the generator's.

### With the quicker rounds

The manual's column for the main job was then `05f77eed`, which ran in turn with `e40e609f` ([where-the-cores-go.md](where-the-cores-go.md)). Its flood and its memory with 25 minutes were `49fed951` ([reading-cost.md](reading-cost.md)), and its `order-storm` and faults were the older runs above.

`46ffcb19` then ran in turn with `9f7c1dcd`, three times each. That gave no figures for the manual: the host withheld 195 to 507 core-seconds in four of the six runs, and a wrong filter kept only each second's line.
In the quiet pair, the last three seconds of `veltra` had a p99 of 7.0 to 7.6 on 7.3 to 8.2 cores with 0.5.0, and 6.5 to 7.2 on 6.9 to 8.4 with 0.6.0. At a fifth, single seconds took 2.6 to 3.4 cores and 2.3 to 3.2.
So 0.5.0's 9.6 cores in the manual of then probably overstated the gain.

## What the manual had before these runs

Columns are of the releases that they name ([commits](figures-0.4.0.md)). Other figures are 0.4.0's, or from the development of 0.5.0 and 0.6.0. † marks a starved run.

| Other loads | Measure | Target | 0.3.0 | 0.4.0 |
| --- | --- | --- | --- | --- |
| `control-room`, 20 s | Cores | Half | 12.4, 13.0†, 12.0 | **8.5, 9.2, 9.3** |
| | Query p99 | No worse | 9.3, 13.1†, 9.2 | **9.5**, 9.2, **10.3** |
| `ragged`, 20 s | Cores | Half | 11.1, 12.6†, 12.7 | **8.7, 8.4, 9.2** |
| | Query p99 | No worse | 9.0, 12.1†, 10.8 | 8.9, 9.2, 8.0 |

The hardware's floor for these loads is an estimated 2 cores: about 60 µs for a query with its socket, and 0.74 µs for a reading in three copies. That would be 0.4 cores at a fifth, 11 million readings a second on eight cores, and 390,000 queries on 24.

One plant on eight cores had a p99 of 5.2 at 10,000 queries a second, and 39 at 70,000. PostgreSQL 15, with one copy, had 118 at 50, and 430 at 400 (`scripts/bench-postgres`, one run).

With 25 minutes loaded, `veltra` takes **11.4 to 11.9** GiB, where the target is 10. On 0.4.0 it wrote **37** MB/s, where the target is 30, and `ragged` took **12.8 to 13.9** GiB, where it is 12.

### Other plants on three cores

These are single runs of 0.6.0 on a noisy machine, by `scripts/bench-tight 0-2 3,4 --workload scripts/workloads/NAME.toml --scale X`. The target is 25 in the worst 10 s with three quarters of the cores in use, and **no run that busy met it**.

| Workload | Scale | Cores | Worst 10 s |
| --- | --- | --- | --- |
| `cell-formation` | 0.34 | 1.0 | 10.8 |
| `water-networks` | 0.34 | 1.2 | 10.8 |
| `paper-mills`, with `--query-rate 7000` | 0.5 | 1.0 | 12.4 |
| `wind-parks` | 0.75 | 1.9 | **31.5** |
| `quality-hold`, twice | 0.9 | 2.1 | **141, 336** |

At 2.5 times its peak, a one-core node answers **19%** of that peak within 2 s, where the target is 80 ([method](tight-cores.md)).

### Events

Each is `scripts/bench-event CASE`, on six nodes under `veltra`.

| Case | Measure | Target | 0.3.0 | 0.4.0 |
| --- | --- | --- | --- | --- |
| `calm` | One client's changes a second to a hot line | 100 | 58†, 64, 64 | 153, 147, 155 |
| `disk-stall`, at a fifth | Query p99 in the worst 10 s, calm | | 6.7, 6.0, 5.3† | 6.0, 6.2, 7.3† |
| | With stalls of 300 ms | 2.5 times calm | 367, 358, 369† | 7.0, 6.5, 7.9† |
| | With stalls of 1 s | The same | 1,106, 1,065, 1,131† | 12.2, 10.5, 13.6† |
| `busy-disk` | Query p99 in the worst 5 s | 15 | 91, 155, 1,045† | 8.6, 8.4, 8.3† |
| `node-faults` | Query p99 in the worst second | 50 | 459, 86, 55 | 35, 20, 16 |
| `node-faults-no-retry` | The same | 50 | | 18 |
| `upgrade` | The same, between two builds. Clients retried, and no query failed | 50 | | 33, 33 |
| `costly-queries` | Cheap queries' p99 in the worst 10 s | 25 | 185, 92, 122 | **55, 48, 57** |
| | The same in the flood's first second | 100 | 222, 114, 166 | 80, 100, **172** |
| | Refusals' p99 | 100 | None refused | 58, 58, 58 |
| `cpu-shortage`, in which queries fail | Seconds until p99 is normal after it | 2 | 3.1, 3.1, 3.1 | **3.1, 4.1, 4.0** |
| `round-flushes`, 16 s | Acknowledgement p99 | 100 | 395†, 344, 350 | **212, 173, 189** |
| | Query p99 in the worst second | 100 | 179†, 53, 90 | 89, 67, **142** |
| `backlogs` | The longest live write | 250 | 224†, 80, 79 | 76, 88, 73 |
| | Query p99 in the worst 10 s | 15 | 43†, 13, 12 | 9.0, 9.0, 9.6 |

### History

| Measure | Command | Target | Last measured |
| --- | --- | --- | --- |
| One sensor name of a line, cold: an hour; a day | `scripts/bench-cold` | 30; 100 | 13 to 25; 25 to 31 |
| A second backup of unchanged data | The same | 2% | 0.08% |
| Cold, with history five times the memory: an hour; a day; 13 months by UTC day; by Berlin's | `scripts/bench-cold year` | 30; 100; 1,000 | 6, 4; 9, 7; 104, 115; 284, 245 |
| A cold line's chart: a day by 5 minutes; a week by 30, as medians on one node with four cores | `scripts/lookback`, `once` | 10; 20 | **10.4**; 12.8 |
| 6,000 queries a second just after a restart, with history 3.3 times the memory: p99 from the third second, with windows of 8 hours; of a day. None failed | `scripts/lookback`, [`run`](sheets.md) | 100 | 10 to 19; 11 to 37 |
| Bytes a reading, with the summaries that charts read | `BenchmarkDays` in `internal/storage/segment`; `scripts/bench-size` measures a cluster's | 2.0 | **2.19** |
| Seconds until a lost node's ranges have three voters | `scripts/bench-repair` | 120 | 26, 27, 28 |
| Repair of history under the full load, MiB/s; the worst second's p99 | The same | 480; 25 | 683, 658, 678; 19, **28**, 15 |
| A first backup; a restore, MiB/s, with six nodes and the backup on one disk | `GIB=4 scripts/bench-restore` | | 305 to 487; 198 to 338 |
| Seconds to restore a deleted day of 3.5 million readings; 100,000 orders, with 0.6.0 on two loaded cores | `SENSORS=400 ORDERS=200000 scripts/bench-undo --scale 0.1 --query-rate 100 --duration 60s` | | 6.9; 9.6 |
| 13 months of 384 devices by day, from a bucket 40 ms away: cold; cached, on 8 cores | `scripts/bench-bucket -devices 384 -sensors 1 -period 10s` | 1,000 | 587 to 758; 36 to 57 |
| Seconds for 45 million late readings | `scripts/bench-replay` | 60 | 51 |
| Query p99 in the worst second meanwhile | The same | 15 | **23** |
| `shift-review`'s worst 10 s: at a quarter, with no warm-up | `scripts/bench-local` | 25 | **31, 618, 627** |
| At full size, with one: on a fair host; on a starved one | The same | 25 | 15.5; **4,325**. In the warm-up, **611** and **10,761** queries failed |

### Many nodes on one machine

```sh
SHOAL_PASS_CLIENTS=true scripts/bench-local "--nodes 200" --duration 26s --warm-up 12s --set 'writes.preload="2m"' --set 'hot_spot.jump_every="12s"'
```

| One run each | Worst 10 s | Write p99 | Cores |
| --- | --- | --- | --- |
| Target | 25 | 40 | Twice those of six nodes |
| 6 nodes | 7.4 | 20 | 7.4 |
| 24 nodes | 13.7 | 31 | 13.3 |
| 200 nodes, with `--pass-clients` | 9.3 | 26 | 11.2 |
| 1,000 nodes, with `--pass-clients` | 12.9 | 31 | 14.1 |

With that flag, which is off by default, [about six nodes serve all connections](../docs/internals/servers.md#many-nodes-on-one-machine). Writes alone then take **4.7** cores on 200 nodes, where the target is 4.
Without it, [an earlier build](crowded-machines.md#figures) took **17.8** cores on 200 nodes, and on 1,000 **most queries timed out**.

### Single readings

`go test -run '^$' -bench Raw ./internal/sql/exec` times 29 kinds of query over 290,000 readings. With `duckdb` on the `PATH`, it also times that on one
thread over the same rows, and compares the answers.

The target is twice DuckDB 1.5.1's speed. These are ns a reading, over one sensor and over 100: medians of three alternating runs at `082536b`, which differ by up to a factor of two.
The floor is estimated from AVX2's throughput.

| Kind | 0.3.0 | 0.4.0 | DuckDB | Floor |
| --- | --- | --- | --- | --- |
| `FILTER` | 5.2, 5.4 | 1.0, 0.8 | 6.5, 7.0 | 0.5 |
| Percentile | 41, 61 | 3.8, 6.6 | 25, 36 | 1.5 |
| Histogram | 38, 28 | 5.6, 4.4 | 13, 14 | 1.5 |
| `lag` | 159, 57 | 7.8, 7.2 | 137, 97 | 0.8 |
| RMS about a set point | 35, 72 | **3.3, 3.2** | 6.4, 6.1 | 1.2 |
| Logarithm | 24, 61 | 2.9, **2.7** | 7.4, 4.9 | 1.5 |
| `count(DISTINCT value)` | 21, 36 | **8.1, 6.7** | 16, 9.9 | 1.5 |

The other 22 kinds meet the target. The [journal](raw-readings.md#all-the-kinds) lists them.
