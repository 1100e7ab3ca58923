# A shorter CI

**The problem.** `.ci/run` took 1,956 s on a new machine of 32 cores, where the aim is 1,500. Every step ran alone. With the programs installed, a run with no cached results took, in seconds:

| Installs and the linter | Vet and lint | All tests | Race | Stalls | 3,000 seeds | Upgrade | Install |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 41 | 98 | 631 | 489 | 50 | 99 | 106 | 100 |

The packages of all tests add up to 4,067 s in eight lanes, of which three packages of simulations take 610. The longest takes 435. Under the race detector the longest takes 346, and one of 222 began among the last.

**The choice.** What has no real deadline runs beside the installs: the ordinary, race and release builds, lint, those three packages, and the seeds. Go's cache hands the builds and the three results to the later steps, which name the same packages as before. A miss would only cost time. More long packages start first.

Running builds or seeds at a low priority beside the real clusters would gain more. It was not tried, since one test that misses a deadline costs the whole run.

**Not measured.** The steps above suggest about 1,300 s on a new machine. With stubs for the programs, each of 16 failing steps failed the run.

## The second cut

**The problem.** A run took 1,470 to 1,560 s again. One that shared its machine at first took 1,798 s:

| Builds | Simulations and lint | 3,000 seeds | All tests | Race | Stalls | Upgrade | Install |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 296 | 257 | 64 | 477 | 417 | 53 | 144 | 90 |

The first three ran in turn, mostly on a few cores. The last three spent 150 s or so compiling, with the machine otherwise idle.

| Change | Gain by itself |
| --- | --- |
| The simulations and the seeds start at once, since they need no SQL parser | Up to 320 s with an empty cache, and 64 s with a full one. Estimated |
| The simulation's 23 longest scenes run side by side | They took 160 s in turn, and the longest 22 |
| The last release, the packages and the tests of stalls are built beside the first builds | The last release took 110 s on crowded cores, and 11 s from the cache. The install's test takes 23 s, where it took 90 |
| Six of storage's seeded searches run side by side | Under the race detector they took 157 s in turn, and take 66. `sql`, at about 310 s, is then that step's longest |
| The race detector's builds use all cores, and not eight | Not measured |

No test, seed or limit changed, and nothing new runs beside real clusters. **The whole was not timed here.** Each step now prints its time. With stubs for the programs, each of 21 failing steps failed the run.

**What is left.** All tests fill their eight lanes for about 425 s, and `acceptance`, `server/node` and `difftest` each take nearly that long, so only cheaper tests shorten that step.
