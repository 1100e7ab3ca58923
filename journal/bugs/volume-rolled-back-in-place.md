# A folder that was rolled back in place outvoted acknowledged writes

**Found by** a review of the last release.

**How it showed.** A and B acknowledged rows while C was down. B came back from a snapshot, or by `rsync --inplace`, with A down or 3 s late, and B and C served without the rows.
When A returned, it and the leader exchanged the same appends without end, and no log said why.

**Cause.** The files kept their identity, and the only witness was waited for for 0.5 s. It also saves what it saw only with its next batch.

**Fix.** An anchor outside the folder exposes any rollback of the folder. For a whole machine, a restarted replica hears where the other voters' logs end, for up to 10 s,
and supports no shorter log; a restarted keeper hears the other keepers likewise. A peer's word is checked within the current run too.
A replica whose committed entries conflict with its leader's stops, keeps its data and says so.

**Tests.** Those in `replica/rollback_test.go` and `acceptance/rollback_test.go`, and `TestARestartedKeeperWaitsForASilentOne`.

**On the way.** Waiting only before elections was not enough: a paused leader that B had helped to depose could go on with B. The clock needed the wait too, or a late A answered at an old stamp.
Both histories could also use one term, which hides a conflict, so a replica that waited in vain skips terms.

**Cost.** A second sync for each batch. A bare majority serves 10 s after a restart. Restoring all nodes needs `shoal recover`. Three new peer messages, and a new kind of log record.
What is left has no fix: B and C see the same after a power cut as when B's whole machine is rolled back and A stays silent.
