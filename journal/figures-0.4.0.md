# The figures of 0.4.0

[The manual](../docs/reference/performance.md) has the figures. Three alternating runs of every row take over two hours of one machine, so the rows were taken while the last bugs were being fixed.
A run counts as starved if the machine's cores waited over 100 s in all for the host's.

| Rows | Commit | In turn with 0.3.0 |
| --- | --- | --- |
| `disk-stall`, `busy-disk` | `0dd6ed9` | Yes |
| `node-faults` | `7caa557` | Yes |
| Single readings | `082536b` | Yes |
| Repair | `02fbb17` | No |
| `control-room`, `ragged`, a fifth, the flood | `bc9fd41` | Yes |
| `calm`, `round-flushes`, `backlogs` | `a042765` | Yes |
| `costly-queries`, `cpu-shortage` | `8df783b` | Yes |
| `veltra`, and the most queries. 0.3.0 failed the first step of those, probably for its short warm-up | `251a614`, the last change of code | Yes |
| `bench-cold year`: one run over two lines, on 16 cores | `11f2719` | No |
| All others | Earlier ones of this release | No |

## What the runs showed besides

**`ragged` reported wrong answers, 17 to 161 a run, with both releases.** The fault was the benchmark's. With only two minutes loaded, a slow sensor may have no reading yet, so `ORDER BY ts DESC LIMIT 1` rightly has no row.
The check took every answer without keys for an aggregate, which always has one. The timed runs kept only the counts. A smaller run showed that complaint, and one after the fix reported none.

**`control-room` had not regressed.** One earlier run had taken 10.1 cores. At `0dd6ed9`, three pairs gave 12.5, 12.9 and 12.4 for 0.3.0, and 9.8, 8.5 and 8.6 for this release. The first three of those six runs were starved. Their p99s were 346, 22 and 10, against 17, 10 and 10.

**A fifth of the load costs more than single runs had said.** One on eight cores had 1.9. On 32, it takes 2.6 to 2.9.

**Memory is below 0.3.0's under `veltra`, but not under other loads.** These are GiB, with two minutes loaded:

| | 0.3.0 | `bc9fd41` |
| --- | --- | --- |
| `control-room` | 6.5, 6.8, 6.4 | 7.2, 6.9, 7.0 |
| `ragged` | 6.9, 7.3, 7.2 | 7.1, 6.6, 7.8 |
| A fifth of `veltra` | 1.9, 1.9, 1.9 | 2.1, 2.2, 2.2 |

**Gateways that flush together are acknowledged in half the time, and queries pay for it.** Their p99 in the worst 10 s is 56, 53 and 79, where 0.3.0 has 43 and 48, and 140 when starved.
