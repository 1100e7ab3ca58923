# Three fixes of commits and views refused plain use

**Found by** a model that tested the fixes of 0.7.0. All three were new, and none was released.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A transaction that loaded 70 minutes of history into a table that keeps an hour got `40001` at every try | The retention's edge moves between the statement and the commit, so some counted reading had always expired by then. That was taken for another's write | A counted reading that has expired fails no commit, since no query would show it. It is kept as rejected, with the warning | `TestACountedReadingThatExpiresFailsNoCommit` |
| With a `reorder_window` and 80 gateways, 6 of 10 refills of deleted times by SQL or with a deadline were rejected | The window merged them with posts that had no deadline, and the merged command barred deleted times for all | The window saves the two kinds apart, unless they share a sensor | `TestAnUndatedWriteBarsNoDeletedTimesOfAnothersSensors` |
| On a node of 1 GiB, a view of 12,000 rows that takes 10 ms stood still for the 35 s of a large view's refresh, and gave `55000` | Only the first MiB of a refresh, or 8,000 rows, needed none of the shared room | The free part is an eighth of the room, so it grows with the node. If many such views do exhaust memory, they still take turns | `TestOnlyAViewThatIsLargeForItsNodeWaitsForAnother` |

**Wrong guess.** With six gateways the second passed, because a window merges only the writes that come due together.

**Cost.** A window that holds both kinds of write sends two commands for them. Views above 1.25% of a node's memory still wait for one another.

**The harness.** The load `changes` did not know that a view's feed now gives `55000`, so a run with lost majorities failed with 11 `undocumented` replies. It now takes that code only of a view, and only during a fault or within 2 s of one (`TestOnlyAFaultMayLeaveAViewStale`).
