# A shorter CI

**The problem.** `.ci/run` took 1,956 s on a new machine of 32 cores, where the aim is 1,500. Every step ran alone. With the programs installed, a run with no cached results took, in seconds:

| Installs and the linter | Vet and lint | All tests | Race | Stalls | 3,000 seeds | Upgrade | Install |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 41 | 98 | 631 | 489 | 50 | 99 | 106 | 100 |

The packages of all tests add up to 4,067 s in eight lanes, of which three packages of simulations take 610. The longest takes 435. Under the race detector the longest takes 346, and one of 222 began among the last.

**The choice.** What has no real deadline runs beside the installs: the ordinary, race and release builds, lint, those three packages, and the seeds. Go's cache hands the builds and the three results to the later steps, which name the same packages as before. A miss would only cost time. More long packages start first.

Running builds or seeds at a low priority beside the real clusters would gain more. It was not tried, since one test that misses a deadline costs the whole run.

**Not measured.** The steps above suggest about 1,300 s on a new machine. With stubs for the programs, each of 16 failing steps failed the run.
