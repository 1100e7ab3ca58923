# The baseline

The baseline is commit `ceffed6`, the first at which `shoal bench` ran `veltra` from start to finish
with right answers.

## The finished round

It was timed alternately with `8a68b69` on a 32-core virtual machine that ran nothing else, by `scripts/bench-case veltra`, with the newer program
making the load for both. This is the slow machine of [performance.md](../docs/performance.md).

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
