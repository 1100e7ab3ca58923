# The tests took long on two cores

**Found by** a model that reviewed the README's test command. It is only partly fixed.

**How it showed.** `go test ./...` took 43 minutes on two cores.

**Cause.** Go runs as many parallel tests at once as there are cores, though most tests of clusters only wait. The rest is work: the packages use about an hour of CPU in all, so two cores cannot take much under half an hour.

**Fix.** Four packages run at least six parallel tests at once, through `nodetest.Main`. That changes nothing on six cores or more. The balancer's simulator collects its garbage less often, and the model of storage allocates less.
No limit, workload or seed changed, and no test went.

**Measured.** These are seconds on two cores of a shared machine, beside at least one other package. The figure before is from one run of all the tests, so old and new were not timed in turn. No run failed. The whole was not timed again.

| Package | Before | After |
| --- | --- | --- |
| `server/node` | 759 | 403, 391, 397 |
| `control/recovery` | 279 | 174, 152, 179, 169 |
| `tools/backup` | 185 | 143, 133, 150 |
| `tools/mqtt` | 146 | 76, 66, 72, 68 |
| `control/balance/simulator` | 171 | 103 |

`TestRandomHistoriesWithLayersThatAreFlattened` went from 166 s of CPU to 141 s, in one run of each.

**What failed.** `GOGC=400` took a third off two tests of `tests/sim`. But that whole package then used 5 GB, and 514 s of CPU against 419 s, so it was not kept.
The profile of `sql/difftest` showed mostly the store's own work. `TestUpgradeToTheNextRelease` is the only test that builds a program, and it does so once.
The console's browser tests still run one at a time, since a large machine would otherwise start all their browsers at once.
