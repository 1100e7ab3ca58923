# History that release 0.4.0 gave up stays in memory

**How it showed.** After the upgrade, a backfill of 1,000,000 such readings showed them all. A backup restored 675,840, and after further writes the cluster had 708,160.

**Found by** a model that tested the operator's tools, by following the changelog.

**Cause.** That release only retired the files. Memory goes on repeating each sensor's last readings, so a backfill took those for stored.

**Fix.** A backfill's check looks up its repeats as a backup would: in the segments up to each layer's sealed time, and in memory after it. If one is not there, the backfill gets `55000`,
which names the reading, the cause and the step: `DELETE` the stretch, and backfill it. Writes to tables that store late readings use the same check. It only reads, so it can delete nothing, and no format changes. A replica that still runs 0.4.0 does not make it.
With the real 0.4.0 doing the recovery, the backfill above is refused. After the `DELETE`, the cluster and a restored backup have all 1,000,000.

**Not chosen, and not built.** Calling such a time vacant would show its reading twice until memory drops the first. Overwriting it needs a new verdict in the routers' messages.
A sweep when the upgrade is finalized would delete on the strength of a comparison, in every cluster, since nothing marks the ranges.

**Cost.** Repeats are read twice, which was not timed. A repeat of a sealed reading needs its segment even if memory has it too, and gets `58000` while no node or bucket can serve that. A refusal is of the whole request, so a sender that retries it is held up until the `DELETE`.

**Open.** Queries show those readings until memory drops them, and an ordinary write to a table that does not store late readings takes them for repeats.

**Tests.** `TestABackfillIsRefusedWhereOnlyMemoryHasItsReadings`. The store's random tests demand that the check passes for the readings that they compare with their model.
`TestHistoryThatAnEarlierReleaseGaveUpLeavesMemory` shows what is open, and is expected to fail.
