# The baseline

## Against release 0.1.0, after the work on speed

`da6b425` was timed alternately with `a163c29`, as below but with `--duration 30s --set 'hot_spot.jump_every="12s"'`.

| Three runs each, in order | `veltra`, `da6b425` | `veltra`, `a163c29` | `control-room`, `da6b425` | `control-room`, `a163c29` |
| --- | --- | --- | --- | --- |
| Query p50, ms | 2.8, 2.6, 2.6 | 2.8, 2.7, 2.7 | 3.1, 3.4, 3.3 | 3.1, 2.9, 2.9 |
| Query p99 over the run, ms | 8.2, 7.1, 7.1 | 8.5, 7.6, 7.6 | 13, 15, 16 | 11, 8.9, 8.8 |
| Query p99, worst 10 s, ms | 10.1, 7.4, 7.7 | 10.5, 8.1, 8.3 | 15, 17, 20 | 13, 9.7, 9.2 |
| Query p99.9, ms | 32, 11, 12 | 37, 12, 13 | 21, 26, 34 | 20, 14, 13 |
| Write p99, ms | 88, 87, 87 | 28, 26, 27 | 91, 93, 93 | 31, 27, 27 |
| Cores | 11.0, 9.8, 9.8 | 12.6, 12.1, 12.0 | 14.7, 16.1, 15.4 | 12.7, 11.6, 11.2 |
| Memory, GiB | 6.2, 6.3, 6.4 | 6.6, 6.6, 6.6 | 5.9, 5.8, 6.1 | 6.8, 6.8, 6.4 |
| Seconds that the host kept the cores waiting, in the whole turn | 19, 9, 12 | 66, 8, 6 | | |

No query failed, and no answer was wrong. The extra memory has gone: it was logs that were kept too long, and copies of ranges that were only warm.
`veltra` is still half a millisecond slower at p99, and 24% dearer by the medians; [wake-ups.md](wake-ups.md#six-nodes-are-still-dearer-than-010) says where that goes.
With six nodes on 24 pinned cores and 80,000 queries sent a second, the two answered 69,100 and 72,600, in one run each.

## Against release 0.1.0, when the features were in

`da6b425` was timed alternately with `0f0715f` on a 32-core virtual machine that ran nothing else, with the newer program making the load for both.
Each turn ran both workloads, on a new cluster each:

```sh
SHOAL=../old/bin/shoal BENCH=bin/shoal scripts/bench-local "--nodes 6" --workload veltra --duration 22s \
	--set 'hot_spot.jump_every="10s"' --set 'writes.preload="2m"'
```

| Three runs each, in order | `veltra`, `da6b425` | `veltra`, `0f0715f` | `control-room`, `da6b425` | `control-room`, `0f0715f` |
| --- | --- | --- | --- | --- |
| Query p50, ms | 4.0, 2.9, 2.9 | 3.1, 2.7, 2.9 | 3.8, 3.6, 3.6 | 3.0, 2.8, 3.4 |
| Query p99 over the run, ms | 16, 8.6, 8.2 | 13, 9.2, 12 | 18, 17, 18 | 11, 9.0, 14 |
| Query p99, worst 10 s, ms | 20, 8.6, 8.6 | 15, 9.9, 21 | 22, 19, 19 | 12, 9.2, 16 |
| Query p99.9, ms | 40, 12, 18 | 24, 17, 40 | 31, 30, 35 | 18, 13, 23 |
| p99 of `plant` or `plant_chart`, ms | 21, 12, 11 | 21, 14, 19 | 37, 38, 36 | 17, 15, 23 |
| Write p99, ms | 98, 89, 89 | 38, 31, 40 | 97, 95, 95 | 31, 27, 37 |
| Cores | 12.4, 12.1, 12.1 | 13.6, 11.9, 14.3 | 15.4, 16.2, 16.2 | 13.0, 11.6, 14.1 |
| Memory, GiB | 6.3, 6.3, 6.1 | 9.7, 9.6, 9.4 | 5.9, 5.9, 5.8 | 9.6, 9.8, 10.0 |
| Preload, s | 13, 10, 11 | 7.3, 6.0, 6.8 | 12, 11, 12 | 6.3, 6.0, 6.8 |
| Seconds that the host kept the cores waiting, in the whole turn | 209, 29, 11 | 74, 2, 26 | | |

No query failed, and no answer was wrong. `control-room` is quicker and cheaper in every run, writes are acknowledged in under half the time, and the preload takes about 60% as long.

`veltra`'s queries gained nothing. By the medians they take 12% more cores and have a longer tail, though the ranges of both overlap. The [short lead](lead.md) is the likely cause: it
sends more frames, and hides less of a stall. Memory is 3.3 to 4.2 GiB higher in every run, and I did not look for where it goes.

Two minutes of history flatter `control-room` on both sides, since its windows reach back 14. Writes alone took 7.44 and 7.36 cores at `da6b425`,
with acknowledgements at a p99 of 76 and 80 ms. [doors.md](doors.md#where-it-ended) compares floods and backlogs.

## Release 0.1.0 against the first version

The baseline here and below is commit `ceffed6`, the first at which `shoal bench` ran `veltra` from start to finish
with right answers.

It was timed alternately with `8a68b69` on a 32-core virtual machine that ran nothing else, by `scripts/bench-case veltra`, with the newer program
making the load for both. This is the slow machine of [0.1.0's figures](figures-0.1.0.md).

| Three runs each | Baseline | `8a68b69` |
| --- | --- | --- |
| Query p99, worst 10 s, ms | 182, 9.1, 9.3 | 8.0, 53, 7.7 |
| Query p99 over the run, ms | 120, 8.3, 8.6 | 7.4, 7.9, 7.1 |
| Cores | 15.1, 13.8, 14.4 | 10.0, 10.8, 9.8 |
| Memory, GiB | 9.5, 9.5, 9.7 | 9.2, 9.3, 9.6 |
| Bytes a reading, with the log | 6.1, 6.4, 6.2 | 4.2, 4.3, 4.3 |
| Moves and merges while measuring | 104, 56, 87 | 3, 1, 4 |

The host withheld about 1.5 cores in the baseline's first run, so its 182 ms is not the program's doing. I have no such excuse for the 53.
Half an hour earlier, against `afd6f46` with its [1 ms beat](intake.md#the-length-of-the-beat), the baseline had 10.0, 9.5 and 9.7 ms on 14.4 to 14.9 cores,
and the newer 6.7, 65 and 7.5 ms on 10.8 to 11.9.

## Halfway

It was timed alternately with `87a6661` on a quiet virtual machine with 32 AMD EPYC cores, at full scale on six nodes.
The newer program made the load for both. The runs are short, so the hot spot jumps early:

```sh
SHOAL=../baseline/bin/shoal BENCH=bin/shoal scripts/bench-case veltra --set 'hot_spot.jump_every="20s"' --duration 30s
```

| Three runs each | Baseline | `87a6661` |
| --- | --- | --- |
| Query p99, worst 10 s, ms | 12.2, 41.7, 9.0 | 8.3, 8.4, 8.0 |
| Query p99.9, ms | 35, 58, 17 | 13, 12, 12 |
| Query p50, ms | 2.8, 5.4, 2.7 | 2.7, 2.7, 2.7 |
| Write p99, ms | 90, 111, 88 | 88, 88, 89 |
| Cores | 14.9, 15.5, 14.3 | 12.8, 13.3, 12.5 |
| Memory, GiB | 9.4, 9.8, 9.9 | 9.3, 9.1, 9.3 |
| Preload of 300 million readings, s | 66, 63, 53 | 51, 54, 47 |
| Ranges after the preload | 136, 197, 177 | 68, 78, 72 |
| Moves and merges while measuring | 47, 91, 129 | 6, 15, 7 |

No run had a failed query or a wrong answer. During the baseline's second run the host withheld about two cores,
so its 41.7 ms is not the program's doing.

The gain is modest: 14% fewer cores by the medians, and a shorter tail. The baseline already had the whole design,
and p50 did not move. Some of the gain is probably the calmer balancer: these runs start right after a
bulk load, which the baseline was still tidying up. A longer run might show less.
