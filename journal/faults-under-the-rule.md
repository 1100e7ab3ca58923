# Faults under full load, after reads and admission were rewritten

One run of `scripts/bench-faults` on `7d53797a` had a second with a p99 of 2,507 ms. Was the host taking CPU away in bursts, or was it a regression? The question is still open.

The script runs the full veltra on six nodes for 180 s, with eight faults. We ran it on a separate 32-core machine, a virtual one on a shared host, in turn with 0.5.0 (`9f7c1dcd`). The second series used the newer script for both, and sampled the steal column of `/proc/stat` each second. "Wait" is how long the machine's cores waited for the host's, over the whole run with its preload. "Stolen" covers the measured seconds only.

| Series | Commit | Worst second's p99, ms | Wait, core-seconds | Stolen, core-seconds | Whole run's p99, ms |
| --- | --- | --- | --- | --- | --- |
| 1 | `9f7c1dcd` | 63 | 1,013 | | |
| 1 | `7d53797a` | 40 | 154 | | |
| 1 | `9f7c1dcd` | 50 | 40 | | |
| 1 | `7d53797a` | 36 | 7 | | |
| 1 | `9f7c1dcd` | 43 | 8 | | |
| 1 | `7d53797a` | **2,507** | 566 | | |
| 2 | `9f7c1dcd` | 51.7 | 785 | 151 | 14.6 |
| 2 | `e8d463dd` | 41.5 | 4 | 2 | 8.16 |
| 2 | `9f7c1dcd` | 40.7 | 2 | 1 | 8.10 |
| 2 | `e8d463dd` | 39.4 | 6 | 5 | 8.03 |
| 2 | `9f7c1dcd` | 43.3 | 30 | 14 | 8.06 |
| 2 | `e8d463dd` | 38.1 | 3 | 2 | 7.81 |

The bad run had 75 failed queries and no wrong answer. Its p99 was 187 ms in second 72, with no fault under way, 2,507 ms just after the meta leader was killed at 119 s, and 729 ms after the reboot at 139 s. No run of the second series had a failed query or a wrong answer, though a few changes of work orders got errors in each, on both commits.

## What can be concluded

- On a quiet host the new code is no worse. In the second series its worst second was 9 to 23 ms after the meta leader's kill (0.5.0: 10 to 32), and 31 to 36 ms after the reboot (0.5.0: 29 to 43).
- The host does take CPU in bursts, and that slows queries. It took 9 to 11 cores in seconds 5 to 14 of one run of 0.5.0. That run's worst second, the tenth, was the one with the most stolen time, and came before any fault.

## What cannot

- That the host caused the bad run. Its steal was not sampled by the second. Its wait, and a slow second without a fault, only suggest so.
- That there is no regression. The new code met no burst in the second series, and three runs cannot rule out a rare stall. The two series also ran different commits.
- That the new code bears a shortage of CPU as well as 0.5.0, which waited longer in two runs and stayed within 63 ms. But the one burst that we timed had faded before the faults, so it is no like case.

To settle it, take the same CPU from both commits on purpose, across the faults at 119 s and 139 s. That has not been run.
