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

**The fix in 0.6.0.** That check left the readings showing, let ordinary writes take them for repeats, and gave 503 to a mere repeat while a bucket was down. Now finalizing to version 7 has every node compare each of its copies with the segments, once.
What only memory has is kept in the rejected readings as `given up`, and then deleted with ordinary tombstones, so no new command is needed before the version rises. From then on no write checks.
Until then every write does, only for the times that memory repeats, and an ordinary one rejects such readings as `late`.

Each node compares, and not only each leader, because replicas drop blocks at moments of their own. All keep what they have found before any deletes, since a tombstone reaches back to the last reading that its own replica shows.

**Not chosen in 0.6.0.** Having all replicas drop what memory repeats, as `GiveUp` does: every upgraded cluster would read its last quarter of an hour from disk for a while. The unmerged patch's trust in any segment of a bucket that spans a repeat: after the sweep nothing needs it, and before, it could acknowledge a lost reading.

**Cost in 0.6.0.** Finalizing needs every member and the bucket. Until it, an ordinary repeat of a sealed reading needs its segment.

**Tests.** `TestHistoryThatAnEarlierReleaseGaveUpLeavesMemory`, `TestABackfillIsRefusedWhereOnlyMemoryHasItsReadings`, `TestAnOrdinaryWriteKeepsAsLateTheReadingsThatOnlyMemoryHas` and `TestARepeatOfASensorsLastReadingNeedsNoBucket`.
The store's random tests demand that the comparison finds nothing in the windows that they check against their model.
