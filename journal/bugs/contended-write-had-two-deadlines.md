# A write to contended rows had two deadlines, and could go unanswered for 5 s

**Found by** the promise check, which a tester ran.

**How it showed.** An upsert got `40003` 2.4 s after the keepers were paused, and `shoal.backfill` after 2.11 s. An `UPDATE` of two rows had no answer when its client left after 5 s.

**Cause.** After contention, the wait until saved rows are visible began again under a new deadline. Each conflict also started a new commit, which was junior to all others
and had 10 s of its own, up to 1,000 times. Nothing bounded a node's queue for a row.

**Fix.** The second wait is gone. A commit's seniority runs from its request's arrival. A request gives up with `40001` at an age of 4 s, wherever it meets its rivals: in the queue, as intents, as aborts or as conflicts.

**A twin.** A commit of definitions and writes took its last step under a new deadline. It now does so only if it is over 2 s old by then.

**What failed.** Giving up at 1.5 s, so that even the last attempt is refused within 2 s. With three copies of `acceptance` `TestAcrossCuts` on two crowded cores, 2 to 12 of each run's 80 transfers then got `40001`,
in nine runs of nine, and more without the seniority. Nine runs of the old code beside them passed, as did nine with 4 s. A commit drops its intents at a conflict, so even the oldest can lose several times.

**Tests.** `sql` `TestAContendedWriteHasOnlyOneDeadline`, `TestWritesThatQueueForARowAreAnsweredInTime`, `TestACommitsDefinitionsShareTheDeadlineOfItsRows`;
`sim` `TestACommitThatKeepsMeetingIntentsIsAnsweredInTime`, `TestAWriteThatKeepsFindingItsRowChangedIsAnsweredInTime`, `TestALaterAttemptIsSeniorToRequestsThatArrivedAfterItsOwn`;
`backend` `TestAContestEndsByTheRequestsAgeUnlessThatTookItsOwnTime`.

**Cost.** A small write gets `40001` at 4 s where it might have committed later. On a slow cluster, a contended write that is saved, or a commit of definitions, can get `40003` where a second deadline let it succeed.

**Still open.** A write that has lost over 1.5 s to rivals, and then meets an outage while it is decided, gets `40003` over 2 s after it arrived. An attempt in doubt cannot be denied, so the only cure is not to start it.
Once [commits took their rows oldest first](contended-commits-starved.md), a limit of 1.5 s was tried again. It cured this, but [refused plain use of a healthy cluster](a-shorter-contest-refused-plain-use.md), which is worse, and was undone.
`sim` `TestAWriteStartsNoAttemptThatCouldOnlyBeRefusedLate` cuts the node off as the write gets its rows. It is refused after up to 2.96 s, so the test is expected to fail.
