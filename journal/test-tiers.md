# A short tier of tests, and the race detector

**The problem.** The suite took an hour on two cores, one test heeded `-short`, and CI never ran the race detector.

## The short tier

All times are of `go test -short ./...` on two cores of a busy machine, with compiling, vetting and linking the tests.

| Step | Time |
| --- | --- |
| A tenth of the seeds, and no test that took over 4 s in a full run | Over 12 min, of which two failing tests waited 85 s each |
| Also no test whose parallel subtests add up to that, a tenth of the differential test's queries, and one scenario of torture | 9 min 20 s |

Fourteen more tests were marked after that, and the whole was not timed again.

The first step missed much, because `go test -json` gives a test with parallel subtests the time 0.
One shared cluster for each package was not tried: most of these tests kill nodes or change settings, and the full run was to stay as it was.
A list of names in a script would need no edits to tests, but a plain `go test -short` would not know it, and a rename would break it silently.

## The race detector

We expected races in the store, and found none. The short tests of nearly all packages outside `tests` and `values` ran under it,
and so did the long ones of `server/node`, `server/migrate`, `control/recovery`, `control/balance` and `router/txn`. They showed:

- One race in a test, which replaced a struct that the watcher of sessions reads.
- [A slice that was lent to a file](bugs/a-cached-block-was-lent-to-its-file.md). A build with `-race` also switches on Pebble's own checks.
- Tests of memory that fail, as the detector allocates more. All short tests that measure the heap are left out by `tier.NoRace`.

CI leaves out `replication/replica` (405 s, of simulations), `sql/difftest` (148 s), `tools/importer` (264 s), and most of storage's random histories (one took 115 s). Each passed once.
It runs one package for every three cores, since real clusters keep their real deadlines.

On a crowded machine, one `COPY` of 20 MB then outlasted its deadline, where it had taken 11 s before. So the tests that make large writes on real nodes are left out too.
That node also took too long to stop, and its host wrote to an anchor that was closed already. A real file returns an error there, but the disk in memory panics. This is not fixed.
