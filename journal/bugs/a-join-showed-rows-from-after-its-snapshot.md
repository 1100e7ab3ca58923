# A join showed rows from after its snapshot

**Found by** a model that tested 0.6.0 (A802).

**How it showed.** One `UPDATE` of all lines appeared in part in a join by device, when a reader's thread lost its core for some tens of milliseconds.

**Cause.** A ledger is an immutable copy, but all its copies share the set of derived values. A reader with an old copy found a join's side of a later stamp, and asked its own copy what had changed in between. That copy did not list the change.

**Fix.** `Cache.Derived` judges a value of a later stamp by a ledger that it loads after the value, and gives nothing if that ledger has another set. Values of earlier stamps, which are nearly all, cost nothing more.

**Elsewhere.** A ledger's table lies within the copy, so the copy is never older than it. A line's classes are compared by versions that the reader takes at its own stamp, and were only wrong through these sides.

**Tests.** `TestAReaderThatFellBehindIsNotGivenALaterValue` forces the order. `TestDashboardsReadOneSnapshotWhileThreadsStall` runs a checked load on a build with the tag `stalls`, whose threads sleep at random at a dozen marked places. Without the fix it failed in 3 runs of 3, of 25 s each.
