# The figures of 0.6.0

`0a359ed8` ran in turn with 0.5.0 (`9f7c1dcd`) on a virtual machine with 32 AMD EPYC cores and ext4. Both had the scripts and the `shoal bench` of `0a359ed8`:
`SHOAL` named a wrapper that passed `bench` to that program, and all else to the one under test. No run had a wrong answer or a failed query. Times are in ms.

"Wait" is how long the machine's cores waited for the host's, in core-seconds. Each column is one run, in the order in which they ran.

## The main job, a fifth of it, and the flood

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

## Faults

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

## 0.6.0 alone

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

## With the quicker rounds

The manual's column for the main job is `05f77eed`, which ran in turn with `e40e609f` ([where-the-cores-go.md](where-the-cores-go.md)). Its flood and its memory with 25 minutes are `49fed951` ([reading-cost.md](reading-cost.md)), and its `order-storm` and faults are the older runs above.

`46ffcb19` then ran in turn with `9f7c1dcd`, three times each. That gave no figures for the manual: the host withheld 195 to 507 core-seconds in four of the six runs, and a wrong filter kept only each second's line.
In the quiet pair, the last three seconds of `veltra` had a p99 of 7.0 to 7.6 on 7.3 to 8.2 cores with 0.5.0, and 6.5 to 7.2 on 6.9 to 8.4 with 0.6.0. At a fifth, single seconds took 2.6 to 3.4 cores and 2.3 to 3.2.
So 0.5.0's 9.6 cores in the manual probably overstate the gain.
